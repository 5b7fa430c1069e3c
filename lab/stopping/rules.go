package main

import (
	"time"

	"github.com/quorvet/quorvet/internal/gather"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// A rule returns how long it waits in a scene, and the lines that it then alerts.
type rule struct {
	name   string
	decide func(*scene) (time.Duration, []uint32)
}

var rules = []rule{
	{"content", byContent},
	{"content, whole grace", func(s *scene) (time.Duration, []uint32) { return s.tally(nil) }},
	{"wait the grace", fixedWait(gather.Grace)},
	{"wait 3 s", fixedWait(3 * time.Second)},
	{"count 80%", byCount(0.8)},
	{"count 90%", byCount(0.9)},
}

func fixedWait(wait time.Duration) func(*scene) (time.Duration, []uint32) {
	return func(s *scene) (time.Duration, []uint32) { return wait, s.alerts(wait) }
}

// byCount stops once a share of all seats have reported, or at the cutoff.
func byCount(share float64) func(*scene) (time.Duration, []uint32) {
	return func(s *scene) (time.Duration, []uint32) {
		wait := wire.Cutoff
		if enough := int(share * float64(len(s.reports)*s.term.Rule.PerLine)); enough <= len(s.arrivals) {
			wait = min(wait, s.arrivals[enough-1].at)
		}
		return wait, s.alerts(wait)
	}
}

func byContent(s *scene) (time.Duration, []uint32) { return s.tally(s.punctual) }

// tally drives the leader's own Tally, with one shard that holds every report.
// Silent liars keep their connections alive, so they are always awaited.
func (s *scene) tally(punctual []uint64) (time.Duration, []uint32) {
	const self, tick = 1, 20 * time.Millisecond
	closed := time.Unix(1e9, 0)
	head := &state.Head{Setup: state.Setup{Aggregators: []state.Aggregator{{ID: self}}}}
	tally := gather.NewTally(head, s.term, self, gather.LimitsFor(closed, closed.Add(-time.Hour), closed.Add(-time.Hour), closed))
	tally.Expect(punctual)
	for wait := time.Duration(0); ; wait += tick {
		now, held := closed.Add(wait), s.held(wait)
		tally.Counted(self, held, now)
		for orders := tally.Orders(now); len(orders) > 0; orders = tally.Orders(now) {
			for _, order := range orders {
				tally.Merged(order, s.views(order, held))
			}
		}
		if set, done := tally.Done(now); done {
			lines := make([]uint32, len(set.Alerts))
			for i, alert := range set.Alerts {
				lines[i] = alert.Line
			}
			return wait, lines
		}
	}
}

func (s *scene) views(order gather.Order, held []uint64) (views []shard.View) {
	for _, pick := range order.Picks {
		pick.Seats &= held[pick.Committee]
		views = append(views, shard.View{Pick: pick, View: s.merge(pick.Committee, pick.Seats)})
	}
	return views
}
