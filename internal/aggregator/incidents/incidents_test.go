package incidents_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

var port = incidentstest.Lines(48, 48, 1)

// story plays faults, flaps and an outage, calling between before each window.
func story(c *incidentstest.Cluster, between func()) []incident.Event {
	random := rand.New(rand.NewPCG(3, 4))
	choices := [][]uint32{nil, nil, {7}, port, incidentstest.Lines(0, 960, 1), incidentstest.Lines(1000, 70, 101), {5000, 9000}}
	for scene := range 40 {
		faulty := choices[random.IntN(len(choices))]
		if scene == 20 {
			time.Sleep(10 * time.Minute)
		}
		for range 1 + random.IntN(25) {
			between()
			c.Play(1, faulty...)
		}
	}
	c.Lead()
	return must.Get(c.Events(0, 10_000))
}

func TestFailoversChangeNoEvent(t *testing.T) {
	lengthy.Test(t)
	var want []incident.Event
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Lead()
		if want = story(c, func() {}); len(want) < 30 {
			t.Fatalf("the story has only %d events", len(want))
		}
	})
	for name, disturb := range map[string]func(*incidentstest.Cluster, *rand.Rand) func(){
		"leaders come and go": func(c *incidentstest.Cluster, random *rand.Rand) func() {
			stop := func() {}
			return func() {
				if random.IntN(4) == 0 {
					if stop(); random.IntN(2) == 0 {
						stop = c.Lead()
					}
				}
			}
		},
		"two believe that they lead": func(c *incidentstest.Cluster, _ *rand.Rand) func() {
			c.Lead()
			c.Lead()
			return func() {}
		},
		"outcomes are in doubt": func(c *incidentstest.Cluster, random *rand.Rand) func() {
			sure := c.Runner.Commit
			c.Runner.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
				if _, tracks := command.(*state.Track); !tracks || random.IntN(2) == 0 {
					return sure(ctx, command)
				}
				if random.IntN(2) == 0 {
					must.Get(sure(ctx, command))
				}
				return nil, errors.New("in doubt")
			}
			c.Lead()
			c.Runner.Commit = sure
			return func() {}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			if got := story(c, disturb(c, rand.New(rand.NewPCG(5, 6)))); !reflect.DeepEqual(got, want) {
				t.Errorf("%s: got %d events, want the same %d as without a failure", name, len(got), len(want))
			}
		})
	}
}

func TestARestartForgetsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		stop := c.Lead()
		c.Play(2, port[:40]...)
		stamp := incident.Stamp{By: "ada", At: time.Now()}
		c.Must(t, &state.Acknowledge{Incident: 1, Stamp: stamp}, &state.AddNote{Incident: 1, Note: incident.Note{Stamp: stamp, Text: "on it"}})
		stop()

		c.Replica = c.Restarted(t)
		c.Runner.Store = c.Store
		c.Lead()
		c.Play(2, port...)
		all := must.Get(c.Current(time.Time{}))
		if len(all) != 1 || all[0].Lines != 48 || all[0].Acknowledged.By != "ada" || len(all[0].Notes) != 1 {
			t.Errorf("%+v", all)
		}
	})
}

func TestANewLeaderKeepsTheEvidenceThatTheLastDidNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		working := c.Runner.Evidence
		c.Runner.Evidence = func(ctx context.Context, _ int64, _ uint32) ([]wire.Testimony, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		stop := c.Lead()
		c.Play(1, port...)
		if must.Get(c.Incident(1, time.Now())).Lines != 48 || must.Get(c.OpeningEvidence(1)) != nil {
			t.Fatal("the incident should be open, though its evidence is stuck")
		}
		stop()
		c.Runner.Evidence = working
		c.Lead()
		if kept := must.Get(c.OpeningEvidence(1)); len(kept) != 8 || kept[0].Testimonies[0].Collector != kept[0].Line {
			t.Errorf("%+v", kept)
		}
	})
}

func TestANewLeaderKnowsWhichLinesComeAndGo(t *testing.T) { expectBackInSummary(t, 100) }

func TestALineThatKeepsFailingIsBackInItsSummaryAfterTwoHours(t *testing.T) {
	expectBackInSummary(t, 700)
}

func expectBackInSummary(t *testing.T, quietWindows int) {
	synctest.Test(t, func(t *testing.T) {
		c, broken := incidentstest.New(t), incidentstest.Lines(100, 60, 150)
		stop := c.Lead()
		c.Play(40, broken...)
		broken = slices.Sorted(slices.Values(append(broken, incidentstest.Lines(500, 10, 960)...)))
		for range 2 {
			c.Play(100, broken[1:]...)
			c.Play(1, broken...)
		}
		c.Play(quietWindows, broken[1:]...)
		before := must.Get(c.Tracking()).Next
		stop()
		c.Lead()
		if c.Play(1, broken...); must.Get(c.Tracking()).Next != before {
			t.Error("the line has a new incident, and should be back in the summary")
		}
	})
}

func TestSteadyWindowsStoreNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		commits, commit := 0, c.Runner.Commit
		c.Runner.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
			if track, ok := command.(*state.Track); ok && len(track.Changes) > 0 {
				commits++
			}
			return commit(ctx, command)
		}
		c.Lead()
		c.Play(300, port...)
		if through := must.Get(c.Tracking()).Through; commits != 1 || c.Head().Last-through >= 30 {
			t.Errorf("%d commits had changes, and the last was %d windows ago", commits, c.Head().Last-through)
		}
	})
}

func TestHistoryOutlivesTheWindowsAndThenExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Must(t, &state.Retain{Windows: 100})
		c.Lead()
		c.Play(1, port...)
		c.Play(20)
		skip := func(d time.Duration) {
			time.Sleep(d)
			c.Must(t, &state.Lose{Through: incidentstest.Schedule.LastClosed(time.Now())})
			c.Play(31, 9000)
		}
		skip(36 * 24 * time.Hour)
		if len(must.Get(c.OpeningEvidence(1))) == 0 || len(must.Get(c.IncidentEvents(1))) != 3 {
			t.Error("the evidence or the history did not last 35 days")
		}
		skip(incidents.Retention + time.Hour)
		if _, err := c.Incident(1, time.Now()); !errors.Is(err, state.ErrNoIncident) || must.Get(c.OpeningEvidence(1)) != nil {
			t.Errorf("the resolved incident is still there: %v", err)
		}
		if len(must.Get(c.Events(0, 10))) != 0 || len(must.Get(c.IncidentEvents(2))) != 1 {
			t.Error("old events should leave the stream, and stay with an incident that is live")
		}
	})
}

func TestAnAcknowledgementJustBeforeAnEscalationEndsWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		commit := c.Runner.Commit
		c.Runner.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
			if track, ok := command.(*state.Track); ok && track.After != 0 {
				c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
			}
			return commit(ctx, command)
		}
		c.Lead()
		c.Play(1, port[0])
		c.Play(1, port...)
		if i := must.Get(c.Incident(1, time.Now())); i.Severity != incident.Critical || i.Acknowledged != nil {
			t.Errorf("%+v", i)
		}
	})
}

// Renewed goes by the words of titles, so it is checked against the log's own rule.
func TestAHistoryShowsJustTheNewsThatWouldEndAnAcknowledgement(t *testing.T) {
	lengthy.Test(t)
	ended := 0
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Lead()
		check := func() {
			for _, i := range must.Get(c.Current(time.Time{})) {
				history := must.Get(c.IncidentEvents(i.ID))
				acknowledged := slices.ContainsFunc(history, func(e incident.Event) bool { return e.Type == incident.EventAcknowledged })
				if renewed := incident.Renewed(history); acknowledged && i.State.Live() && renewed != (i.Acknowledged == nil) {
					t.Fatalf("renewed: %v, after %+v", renewed, history)
				} else if acknowledged && renewed {
					ended++
				}
				c.Must(t, &state.Acknowledge{Incident: i.ID, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
			}
		}
		for _, lines := range []int{1, 2, 4, 9, 48, 96, 500, 999, 1000, 2500, 9600} {
			c.Play(1, incidentstest.Lines(0, lines, 1)...)
			check()
		}
		story(c, check)
	})
	if ended < 4 {
		t.Errorf("only %d acknowledgements ended", ended)
	}
}

func TestANewLeaderKnowsTheUsualRateOfScatteredFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, modems := incidentstest.New(t), rand.New(rand.NewPCG(1, 1)).Perm(9600)
		evening := func(from, to int) {
			for window := from; window < to; window++ { // Four go off in each window, for 20 windows.
				var off []uint32
				for _, line := range modems[4*max(0, window-20) : 4*window] {
					off = append(off, uint32(line))
				}
				c.Play(1, slices.Sorted(slices.Values(off))...)
			}
		}
		stop := c.Lead()
		evening(0, 400)
		stop()
		c.Lead()
		evening(400, 450)
		if current := must.Get(c.Current(time.Now())); slices.ContainsFunc(current, func(i incident.Incident) bool { return i.Paging() }) {
			t.Errorf("%+v", current)
		}
	})
}
