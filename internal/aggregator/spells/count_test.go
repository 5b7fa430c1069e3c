package spells

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func (s *story) anyQuery() Query {
	q := Query{By: Level(s.pick("region", "node", "port", "line")), From: schedule.Start(first - 5).Add(s.ticks(8 * int(s.Head().Last-first+10)))}
	if q.To = q.From.Add(tick + s.ticks(1<<s.IntN(13))); s.IntN(3) == 0 {
		q.Within = s.anyArea()
	}
	if q.By == ByLine && s.IntN(4) == 0 {
		q.Within.Line = s.anyLine()
	}
	return q
}

func (s *story) kept(window int64) map[string]*seen {
	if window < s.Head().Oldest {
		return nil
	}
	return s.windows[window]
}

// naive looks at every line at every tick.
func (s *story) naive(q Query) map[incident.Place]Times {
	places, rows, silences := s.firstPlaces(q), map[incident.Place]Times{}, slices.Collect(maps.Values(s.silences))
	for at := q.From; at.Before(q.To); at = at.Add(tick) {
		inForce := incident.InForce(silences, at)
		for name := range places {
			line := s.kept(schedule.At(at))[name]
			if line != nil {
				places[name] = line.place
			}
			place := places[name]
			if !q.Within.Holds(place) {
				continue
			}
			times := rows[rowName(q.By, place)]
			switch {
			case schedule.At(at) >= s.Head().Oldest && slices.ContainsFunc(inForce, func(s incident.Silence) bool { return s.Place.Holds(place) }):
				times.Silenced += tick.Milliseconds()
			case line != nil && line.faulty:
				times.Faulty += tick.Milliseconds()
			case line == nil || line.blind:
				times.Unmeasured += tick.Milliseconds()
			default:
				times.Healthy += tick.Milliseconds()
			}
			rows[rowName(q.By, place)] = times
		}
	}
	return rows
}

// firstPlaces returns the period's lines, where they were first seen.
func (s *story) firstPlaces(q Query) map[string]incident.Place {
	places, next := map[string]incident.Place{}, s.Head().Last+1
	for window := min(schedule.At(q.From), next); len(places) == 0 || window < next && schedule.Start(window).Before(q.To); window++ {
		lines := s.kept(window)
		if window == next {
			lines = s.note(true)
			delete(s.windows, next)
		}
		for name, line := range lines {
			if _, known := places[name]; !known {
				places[name] = line.place
			}
		}
	}
	return places
}

func rowName(by Level, p incident.Place) incident.Place {
	switch by {
	case ByRegion:
		return incident.Place{Region: p.Region}
	case ByNode:
		return incident.Place{Region: p.Region, Node: p.Node}
	case ByPort:
		return incident.Place{Region: p.Region, Node: p.Node, Port: p.Port}
	default:
		return p
	}
}

func (s *story) check(q Query) {
	s.t.Helper()
	report, got := must.Get(ledger(s.Replica).Count(s.t.Context(), q)), map[incident.Place]Times{}
	for i := range report.Len() {
		place, times := report.Row(i)
		got[rowName(q.By, place)] = times
	}
	if want := s.naive(q); !maps.Equal(got, want) || report.Len() != len(want) {
		s.t.Fatalf("after window %d, %+v has %d rows:\n got %v\nwant %v", s.Head().Last-first, q, report.Len(), got, want)
	}
}

func (s *story) checkAll() {
	s.t.Helper()
	for _, by := range []Level{ByPort, ByLine} {
		s.check(Query{From: schedule.Start(first - 1), To: s.now().Add(time.Minute), By: by})
	}
}

func TestReportsAgreeWithANaiveCountOfTheWindows(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, seed)
			for step := range 500 {
				if s.step(); step%5 == 0 {
					s.check(s.anyQuery())
				}
			}
			s.Must(t, &state.Retain{Windows: 150})
			for s.Head().Trimmed <= first {
				s.step()
			}
			s.checkAll()
		})
	}
}

const recordStream, spellStream = 1, 13

func TestWhatABackupLostIsUnmeasuredUnlessOnlySpellsWereLost(t *testing.T) {
	t.Parallel()
	s := newStory(t, 1)
	for range 100 {
		s.decide()
		s.alertLate()
		s.keep()
	}
	s.Replica = s.RestoredWithout(t, raftlog.Gap{Stream: spellStream, From: first + 20, To: first + 80})
	s.checkAll()
	s.Replica = s.RestoredWithout(t, raftlog.Gap{Stream: recordStream, From: first + 40, To: first + 50})
	maps.DeleteFunc(s.windows, func(window int64, _ map[string]*seen) bool { return first+40 <= window && window <= first+50 }) // A record needs the one before.
	s.checkAll()
}

func TestEachLeaderGoesOnWhereTheLastStoppedAndReportsThenReadNoOldWindow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newStory(t, 2)
		for range 2 {
			for range 400 {
				s.decide()
				s.alertLate()
			}
			leading, stop := context.WithTimeout(t.Context(), time.Minute)
			err := ledger(s.Replica).Keep(leading, func(_ context.Context, c state.Command) ([]byte, error) { return s.Commit(c) })
			if leading.Err() == nil {
				t.Fatal(err)
			}
			stop()
		}
		if _, err := s.Commit(&state.KeepSpells{Through: s.Head().Last + 1}); err == nil {
			t.Error("the spells of an undecided window were kept")
		}
		s.Rot(recordStream, first+2, first+2*state.ChapterWindows-2)
		s.checkAll()
	})
}

func TestEverySpellOfManyLinesIsCountedOnce(t *testing.T) {
	t.Parallel()
	const lines, windows = 2*neighbours + 100, 20
	r, random, want := found(t, topology.SyntheticInventory(lines), 9), rand.New(rand.NewPCG(1, 1)), map[string]int64{}
	for range windows {
		faulty := slices.DeleteFunc(r.Head().Current.Inventory.ActiveIDs(), func(uint32) bool { return random.IntN(2) == 0 })
		for _, line := range faulty {
			want[fmt.Sprint("line-", line)] += 10_000
		}
		decide(t, r, faulty, nil, nil)
	}
	report := must.Get(ledger(r).Count(t.Context(), Query{From: schedule.Start(first), To: schedule.Start(first + windows), By: ByLine}))
	for i := range lines {
		if place, got := report.Row(i); got != (Times{Healthy: windows*10_000 - want[place.Line], Faulty: want[place.Line]}) {
			t.Fatalf("%v has %+v, and was faulty for %d ms", place, got, want[place.Line])
		}
	}
}

func TestAnEpochThatACorruptBlockTookChangesNoReportOfItsLines(t *testing.T) {
	const epochStream = 3
	for seed := range uint64(5) {
		s := newStory(t, seed)
		for i := range 120 {
			if s.decide(); i%30 == 20 {
				s.edit()
			}
			for _, window := range s.Head().Open {
				s.Must(t, state.NewLate(window, nil, true, true))
			}
		}
		rows := func(r *statetest.Replica) map[string]Times {
			report, byLine := must.Get(ledger(r).Count(t.Context(), Query{By: ByLine, From: schedule.Start(first), To: s.now()})), map[string]Times{}
			for i := range report.Len() {
				place, times := report.Row(i)
				times.add(byLine[place.Line]) // Its places were lost with the epoch.
				byLine[place.Line] = times
			}
			return byLine
		}
		want, got := rows(s.Replica), rows(s.RestoredWithout(t, raftlog.Gap{Stream: epochStream, From: 1, To: 3}))
		if len(want) == 0 || !maps.Equal(got, want) {
			t.Errorf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}
