package incidents

import (
	"context"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// longestWarmUp is for how many polls a region is believed to be warming up. A line needs 20, but could keep starting again.
const longestWarmUp = 30

// wait has the first and the last window of a run in which a region's collectors were asked.
type wait struct{ first, last int64 }

// warming returns those of some blind lines that a majority of their collectors are warming up on.
func (p *pass) warming(ctx context.Context, lines lineset.Set) lineset.Set {
	window, inventory := p.tracker.Last(), p.epoch.Inventory
	for line := range lines.All() {
		region := inventory.Place(line).Region
		w := p.waits[region]
		if window-w.last > incident.Memory {
			w.first = window
		}
		p.waits[region] = wait{w.first, window}
	}
	return p.blindBecause(ctx, lines, func(line uint32, why wire.Reason) bool {
		waited := time.Duration(window-p.waits[inventory.Place(line).Region].first) * p.schedule.Window
		return why.Metric == wire.WarmingUp && waited.Seconds() < longestWarmUp*why.Value
	})
}

// isMending reports whether a blind line has samples, and only has yet to earn a verdict.
func isMending(_ uint32, why wire.Reason) bool {
	return why.Metric == wire.Paused || why.Metric == wire.WarmingUp || why.Metric == wire.Recovering
}

// blindBecause asks why some lines have no verdicts, and returns those whose reasons suit.
func (p *pass) blindBecause(ctx context.Context, lines lineset.Set, suits func(uint32, wire.Reason) bool) lineset.Set {
	if p.WhyBlind == nil {
		return nil
	}
	var found sync.Map
	var asking sync.WaitGroup
	for line := range lines.All() {
		asking.Go(func() {
			if suits(line, p.WhyBlind(ctx, line)) {
				found.Store(line, true)
			}
		})
	}
	asking.Wait()
	return lines.Where(func(line uint32) bool {
		_, suited := found.Load(line)
		return suited
	})
}
