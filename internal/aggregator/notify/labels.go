package notify

import (
	"encoding/json"
	"maps"
	"net/url"
	"unique"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// labels is an alert's identity. No two notices share it, since Alertmanager does not page for labels that it takes to be firing.
//
// Many maps have them as keys, so all that are equal share one labelSet.
type labels struct{ handle unique.Handle[labelSet] }

func (l labelSet) shared() labels { return labels{unique.Make(l)} }

func (l labels) get() labelSet {
	if l == (labels{}) {
		return labelSet{}
	}
	return l.handle.Value()
}

type labelSet struct {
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

func (l *labelSet) own() map[string]*string {
	return map[string]*string{
		"alertname": &l.Name, "cluster": &l.Cluster, "severity": (*string)(&l.Severity), "incident": &l.Incident,
		"region": &l.Region, "node": &l.Node, "page": &l.Page, "cause": (*string)(&l.Cause),
	}
}

func (l labels) byName() map[string]string {
	all, set := map[string]string{}, l.get()
	more, _ := url.ParseQuery(set.More) // encodeMore made it.
	for name := range more {
		all[name] = more.Get(name)
	}
	for name, value := range set.own() {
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
	var set labelSet
	for name, value := range set.own() {
		*value = all[name]
		delete(all, name)
	}
	set.More = encodeMore(all)
	*l = set.shared()
	return nil
}

// bare returns the labels that Quorvet always sets, which are enough to tell its alerts apart.
func (l labels) bare() labels {
	set := l.get()
	if set.More == "" {
		return l
	}
	set.More = ""
	return set.shared()
}

// recognise gives listed alerts the labels with which they were sent, since a proxy may have added some.
func recognise(shown []shownAlert, entries []*entry) {
	sent := make(map[labels]labels, len(entries))
	for _, e := range entries {
		sent[e.labels.bare()] = e.labels
	}
	for at, a := range shown {
		if l, known := sent[a.Labels.bare()]; known {
			shown[at].Labels = l
		}
	}
}
