package incidents_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARelapseHasItsOwnReasonAndEvidence(t *testing.T) {
	for _, calm := range []int{8, 60} {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			c.Runner.Why = func(_ context.Context, window int64, _ uint32, _ []wire.Testimony) wire.Reason {
				return wire.Reason{Metric: fmt.Sprint("metric_", window)}
			}
			c.Lead()
			first := c.Decide(port[:20], nil, nil)
			c.Play(calm)
			resolved := must.Get(c.Incident(1, time.Now())).State == incident.Resolved
			second := c.Decide(port[10:], nil, nil)
			i := must.Get(c.Incident(1, time.Now()))
			if i.Reason.Metric != fmt.Sprint("metric_", second) || i.Opened.Equal(incidentstest.Schedule.End(second)) != resolved {
				t.Errorf("after %d windows: %+v", calm, i)
			}
			for window, want := range map[int64]uint32{first: port[0], second: port[10]} {
				if kept := must.Get(c.KeptEvidence(i, window)); len(kept) == 0 || kept[0].Line != want {
					t.Errorf("after %d windows, the evidence of window %d is %v", calm, window-first, kept)
				}
			}
			if found, _, err := c.Incidents(state.IncidentQuery{To: incidentstest.Schedule.End(first + 1)}); len(found) != 1 {
				t.Errorf("the time of its first fault finds %v, %v", found, err)
			}
		})
	}
}

func TestTheSurvivorOfAMergeHasTheOthersNotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Lead()
		c.Play(1, append(slices.Clone(port), 500)...)
		ada := incident.Stamp{By: "ada", At: time.Now()}
		c.Must(t, &state.Acknowledge{Incident: 2, Stamp: ada}, &state.AddNote{Incident: 2, Note: incident.Note{Stamp: ada, Text: "crew sent"}})
		c.Play(1, incidentstest.Lines(0, 960, 1)...)
		found, _, err := c.Incidents(state.IncidentQuery{States: []incident.State{incident.Open}, Search: "crew"})
		if err != nil || len(found) != 1 || found[0].ID != 1 {
			t.Errorf("a search finds %+v, %v", found, err)
		}
		if history := must.Get(c.IncidentEvents(1)); !slices.ContainsFunc(history, func(e incident.Event) bool {
			return e.Type == incident.EventAbsorbed && strings.Contains(e.Text, "acknowledged by ada") && strings.Contains(e.Text, "crew sent")
		}) {
			t.Errorf("its history is %+v", history)
		}
	})
}

func TestNothingExpiresBeforeItIsTracked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Must(t, &state.Retain{Windows: 2})
		stop := c.Lead()
		c.Play(3)
		stop()
		c.Play(2, port...)
		c.Play(20)
		c.Lead()
		if i, err := c.Incident(1, time.Now()); err != nil || i.Peak != len(port) {
			t.Fatalf("%+v, %v", i, err)
		}
		if c.Play(10); c.Head().Last-c.Head().Oldest > 2 {
			t.Errorf("%d windows are kept", c.Head().Last-c.Head().Oldest+1)
		}
	})
}

func TestALongOutageHoldsUpNoNewFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		commits, commit := 0, c.Runner.Commit
		c.Runner.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
			if _, tracks := command.(*state.Track); tracks {
				commits++
			}
			return commit(ctx, command)
		}
		c.Play(1)
		through := c.Head().Last + state.MaxAbandoned
		time.Sleep(time.Until(incidentstest.Schedule.Close(through + 2)))
		c.Must(t, &state.Abandon{Through: through, NowMS: time.Now().UnixMilli()})
		c.Play(1, port...)
		c.Lead()
		if i, err := c.Incident(2, time.Now()); err != nil || i.Kind != incident.Fault || commits > 6 {
			t.Errorf("after %d commits: %+v, %v", commits, i, err)
		}
	})
}

func TestANoteThatComesJustAfterAMergeReachesTheSurvivor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Lead()
		c.Play(1, append(slices.Clone(port), 500)...)
		c.Play(1, incidentstest.Lines(0, 960, 1)...)
		note := &state.AddNote{Incident: 2, Note: incident.Note{Stamp: incident.Stamp{By: "ada", At: time.Now()}, Text: "crew sent"}}
		c.Must(t, note, note)
		for id := range incident.ID(2) {
			if notes := must.Get(c.Incident(id+1, time.Now())).Notes; len(notes) != 1 {
				t.Errorf("incident %d has the notes %v", id+1, notes)
			}
		}
	})
}

func TestANewLeaderKnowsWhichLinesWereOnlyBlind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		stop := c.Lead()
		c.Play(5)
		c.Play(2, port[:20]...)
		for range 20 {
			c.Decide(port[:20], port[20:], nil)
		}
		for range 50 {
			c.Decide(nil, port, nil)
		}
		stop()
		c.Lead()
		c.Play(2, port...)
		if all := must.Get(c.Current(time.Time{})); all[0].Lines != 48 || !all[0].Paging() || all[0].Repages != 1 {
			t.Errorf("%+v", all)
		}
	})
}
