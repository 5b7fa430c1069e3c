package incidents_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

// The storm's tickets open under a silence, are released, and are then merged into one page.
func TestAStormIsCommittedOnceInSmallCommandsWhoeverFalls(t *testing.T) {
	const cabinets = state.PartChanges + 200
	lines, storm := incidentstest.Cabinets(cabinets)
	play := func(falls *rand.Rand) (events []incident.Event, incidents []incident.Incident) {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.NewOf(t, lines)
			sure := c.Runner.Commit
			c.Runner.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
				if track, is := command.(*state.Track); is && len(track.Changes) > state.PartChanges {
					t.Errorf("one command has %d changes", len(track.Changes))
				}
				_, stores := command.(*state.StorePart)
				_, applies := command.(*state.ApplyPart)
				if falls == nil || !stores && !applies || falls.IntN(3) > 0 {
					return sure(ctx, command)
				}
				if falls.IntN(2) == 0 {
					must.Get(sure(ctx, command))
				}
				return nil, errors.New("the leader has fallen")
			}
			c.Must(t, &state.AddSilence{Silence: incident.Silence{Until: time.Now().Add(time.Hour)}})
			c.Lead()
			c.Play(2, storm...)
			muted := slices.DeleteFunc(must.Get(c.Current(time.Time{})), func(i incident.Incident) bool { return i.Muted.By == 0 })
			if len(muted) != cabinets-1 {
				t.Fatalf("%d incidents are muted", len(muted))
			}
			c.Must(t, &state.LiftSilence{ID: 1, Stamp: incident.Stamp{At: time.Now()}})
			c.Play(1, storm...)
			c.Play(2, incidentstest.Lines(0, lines.Len(), 1)...)
			events, incidents = must.Get(c.Events(0, 100_000)), must.Get(c.Current(time.Time{}))
		})
		return events, incidents
	}
	wantEvents, want := play(nil)
	counts := map[incident.EventType]int{}
	for _, e := range wantEvents {
		counts[e.Type]++
	}
	if counts[incident.EventMerged] < state.PartChanges || counts[incident.EventAbsorbed] != counts[incident.EventMerged] {
		t.Fatalf("the events are %v", counts)
	}
	for seed := range uint64(2) {
		if events, got := play(rand.New(rand.NewPCG(seed, 76))); fmt.Sprint(events) != fmt.Sprint(wantEvents) || !reflect.DeepEqual(got, want) {
			t.Errorf("seed %d: %d events and %d incidents differ from the %d and %d of one leader", seed, len(events), len(got), len(wantEvents), len(want))
		}
	}
}
