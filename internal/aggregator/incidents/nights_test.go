package incidents_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTheNightsThatAnEarlierReleaseLearntHoldBackNoPage(t *testing.T) {
	t.Parallel()
	for _, nights := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			c, offices := incidentstest.New(t), incidentstest.Lines(0, 10, 1)
			var earlier []incident.Sighting
			for ago := range int64(nights) {
				earlier = append(earlier, incident.Sighting{Slot: time.Now().Unix()/3600 - 24*(ago+1), Lines: lineset.SetOf(offices...)})
			}
			track := state.NewTrack(0, c.Decide(nil, nil, nil), nil)
			track.AddSightings(earlier)
			c.Must(t, track)
			c.Lead()
			for n := 2; n <= len(offices); n += 2 {
				c.Play(35, offices[:n]...)
			}
			c.Play(60, offices...)
			got := must.Get(c.Tracking())
			if !slices.ContainsFunc(got.Saved, func(i incident.Saved) bool { return i.Paging() }) {
				t.Errorf("after %d nights: %+v", nights, got)
			}
		})
	}
}
