package notify

import (
	"encoding/json"
	"maps"
	"net/url"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// labels is an alert's identity. No two notices share it, since Alertmanager does not page for labels that it takes to be firing.
type labels struct {
	Name, Cluster, Incident, Region, Node, Page string
	Severity                                    incident.Severity
	Cause                                       wire.Cause
	// More has the others, such as the policy's, as a query. A map could not be a key.
	More string
}

func encodeMore(more map[string]string) string {
	query := url.Values{}
	for name, value := range more {
		query.Set(name, value)
	}
	return query.Encode()
}

func (l *labels) own() map[string]*string {
	return map[string]*string{
		"alertname": &l.Name, "cluster": &l.Cluster, "severity": (*string)(&l.Severity), "incident": &l.Incident,
		"region": &l.Region, "node": &l.Node, "page": &l.Page, "cause": (*string)(&l.Cause),
	}
}

func (l labels) byName() map[string]string {
	all := map[string]string{}
	more, _ := url.ParseQuery(l.More) // encodeMore made it.
	for name := range more {
		all[name] = more.Get(name)
	}
	for name, value := range l.own() {
		all[name] = *value
	}
	maps.DeleteFunc(all, func(_, value string) bool { return value == "" })
	return all
}

func (l labels) MarshalJSON() ([]byte, error) { return json.Marshal(l.byName()) }

func (l *labels) UnmarshalJSON(data []byte) error {
	var all map[string]string
	if err := json.Unmarshal(data, &all); err != nil {
		return err
	}
	for name, value := range l.own() {
		*value = all[name]
		delete(all, name)
	}
	l.More = encodeMore(all)
	return nil
}

// bare returns the labels that Quorvet always sets, which are enough to tell its alerts apart.
func (l labels) bare() labels {
	l.More = ""
	return l
}

// recognise gives listed alerts the labels with which they were sent, since a proxy may have added some.
func (b *bulletin) recognise(shown []shownAlert) {
	sent := make(map[labels]labels, len(b.entries))
	for _, e := range b.entries {
		sent[e.Labels.bare()] = e.Labels
	}
	for at, a := range shown {
		if l, known := sent[a.Labels.bare()]; known {
			shown[at].Labels = l
		}
	}
}
