package state_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/incident"
	"github.com/quorvet/quorvet/internal/must"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/state/statetest"
	"github.com/quorvet/quorvet/internal/triage/triagetest"
	"github.com/quorvet/quorvet/internal/wire"
)

// playBlind decides windows with no alerts, and reads the trouble after each as an aggregator does.
func playBlind(t *testing.T, c *triagetest.Cluster, windows int, blind []uint32) {
	for range windows {
		window := c.Head().Last + 1
		time.Sleep(time.Until(triagetest.Schedule.Close(window)))
		c.Must(t, state.NewDecide(window, 1, nil, blind, nil, len(blind)), &state.Settle{Window: window, NowMS: time.Now().UnixMilli()})
		synctest.Wait()
		must.Get(c.Trouble())
	}
}

func TestAFaultStandsUntilItsLineIsSeenWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := triagetest.New(t)
		term := c.Head().Current // Its one committee has each line at the position of its id.
		want := func(when string, faulty, blind []uint32) {
			t.Helper()
			gotFaulty, gotBlind, ok := must.Get(c.Trouble()).Notice(term, 0).Of(&wire.Duty{Epoch: 1, Lines: make([]string, 9600)})
			if !ok || !slices.Equal(gotFaulty, faulty) || !slices.Equal(gotBlind, blind) {
				t.Fatalf("%s: %v are faulty and %d blind (%v)", when, gotFaulty, len(gotBlind), ok)
			}
		}
		want("before any window", nil, triagetest.Lines(0, 9600, 1))
		c.Lead()
		c.Play(40)
		c.Play(2, 5000)
		want("a fault", []uint32{5000}, nil)

		cut := triagetest.Lines(960, 960, 1)
		playBlind(t, c, 100, append(slices.Clone(cut), 5000))
		want("it is blind, and so is a node", []uint32{5000}, append(slices.Clone(cut), 5000))

		c.Play(2, 1000)
		want("a line of the node comes back faulty", []uint32{1000, 5000}, nil)
		playBlind(t, c, 100, []uint32{1000})
		want("that line is blind, and the first well", []uint32{1000}, []uint32{1000})
	})
}

// The fault's incident is young when its node goes dark, so it takes in lines that never alerted.
func TestAnAggregatorThatStartsKnowsWhichBlindLinesAlerted(t *testing.T) {
	ports, node := triagetest.Lines(960, 96, 1), triagetest.Lines(960, 960, 1)
	for windows, want := range map[int][]uint32{100: ports, 400: node} {
		synctest.Test(t, func(t *testing.T) {
			c := triagetest.New(t)
			c.Lead()
			c.Play(40)
			c.Play(2, ports...)
			playBlind(t, c, windows, node)
			for store, want := range map[*state.Store][]uint32{c.Store: ports, c.Restarted(t).Store: want} {
				trouble := must.Get(store.Trouble())
				if got := slices.DeleteFunc(triagetest.Lines(0, 9600, 1), func(line uint32) bool { return !trouble.Faulty(line) }); !slices.Equal(got, want) {
					t.Errorf("after %d blind windows, %d lines are faulty, want %d", windows, len(got), len(want))
				}
			}
		})
	}
}

// An aggregator that starts reads back 360 windows, and the line's last alert is near their edge.
func TestABlindLinesFaultIsKnownWheneverAnAggregatorStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := triagetest.New(t)
		c.Lead()
		c.Play(40)
		c.Play(2, 5000)
		playBlind(t, c, 355, []uint32{5000})
		for windows := 356; windows < 365; windows++ {
			playBlind(t, c, 1, []uint32{5000})
			if !must.Get(c.Restarted(t).Trouble()).Faulty(5000) {
				t.Errorf("a start after %d blind windows forgets the fault", windows)
			}
		}
	})
}

// After an outage, a backlog is decided before the new leader has tracked any of it.
func TestAFaultStandsThoughItsIncidentIsCommittedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := triagetest.New(t)
		stop := c.Lead()
		c.Play(40)
		stop()
		c.Play(2, 5000)
		must.Get(c.Trouble())
		playBlind(t, c, 3, []uint32{5000})
		c.Lead()
		playBlind(t, c, 1, []uint32{5000})
		running, started := must.Get(c.Trouble()), must.Get(c.Restarted(t).Trouble())
		if !running.Faulty(5000) || !started.Faulty(5000) {
			t.Errorf("faulty where it ran on: %v, and where it has just started: %v", running.Faulty(5000), started.Faulty(5000))
		}
	})
}

// One window's reading, and every committee's notice, with 0.3% of lines faulty and 2% blind.
func BenchmarkTroubleAtFullSize(b *testing.B) {
	epoch := must.Get(placement.Synthetic(2_000_000, 12_000, 21, placement.Key{}))
	r := statetest.New(b, triagetest.Schedule, epoch, 1000)
	faulty, blind := triagetest.Lines(1, 6000, 300), triagetest.Lines(0, 40_000, 50)
	alerts := make([]wire.Alert, len(faulty))
	for i, line := range faulty {
		alerts[i].Line = line
	}
	decide := func() {
		window := r.Head().Last + 1
		r.Must(b, state.NewDecide(window, 1, alerts, blind, nil, len(blind)), &state.Settle{Window: window})
	}
	decide()
	r.Must(b, state.NewTrack(0, 1000, []incident.Change{{Incident: incident.Incident{ID: 1, Kind: incident.Fault, State: incident.Open}, Joined: faulty}}))
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		decide()
		b.StartTimer()
		trouble := must.Get(r.Trouble())
		for committee := range epoch.Committees {
			trouble.Notice(r.Head().Current, committee)
		}
	}
}
