package incidents_test

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

// shown is all that a replica says of its incidents.
type shown struct {
	Incidents     []incident.Incident
	Events        []incident.Event
	Members, Ever [][]uint32
}

func show(store *state.Store) shown {
	s := shown{Incidents: must.Get(store.Current(time.Time{})), Events: must.Get(store.Events(0, 1000))}
	for _, i := range s.Incidents {
		members, ever, err := store.IncidentLines(i.ID)
		must.Do(err)
		s.Members, s.Ever = append(s.Members, members.IDs()), append(s.Ever, ever.IDs())
	}
	return s
}

// The fixture is the log of an incidentstest cluster at commit c10db51, and what it
// showed. Its first incident is acknowledged, and then escalates, widens and reopens.
func TestTheFirstReleasesLogReplaysToTheSameIncidents(t *testing.T) {
	file := must.Get(os.Open("testdata/c10db51.json.gz"))
	defer file.Close()
	var fixture struct {
		Log   [][]byte
		Shown shown
	}
	must.Do(json.NewDecoder(must.Get(gzip.NewReader(file))).Decode(&fixture))

	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		for _, entry := range fixture.Log {
			c.Must(t, must.Get(state.Decode(entry)))
		}
		if got := show(c.Store); !reflect.DeepEqual(got, fixture.Shown) {
			t.Fatalf("it shows\n%+v, want\n%+v", got, fixture.Shown)
		}

		if !incident.Renewed(must.Get(c.IncidentEvents(1))) {
			t.Error("its first incident's acknowledgement should silence nothing")
		}

		c.Lead()
		c.Play(3, slices.Sorted(slices.Values(slices.Concat(fixture.Shown.Members...)))...)
		for at := range fixture.Shown.Incidents { // That release stored no mutes.
			i := &fixture.Shown.Incidents[at]
			if by := must.Get(c.Incident(i.ID, time.Now())).SilencedBy; by != 0 {
				since, _ := must.Get(c.Silences())[by-1].Span()
				i.Muted = incident.Mute{By: by, Since: since}
			}
		}
		if got := show(c.Store); !reflect.DeepEqual(got, fixture.Shown) {
			t.Errorf("the same faults under a new leader give\n%+v", got)
		}
	})
}
