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
	if p.WhyBlind == nil {
		return nil
	}
	window, schedule, found := p.tracker.Last(), p.schedule, sync.Map{}
	var asking sync.WaitGroup
	for line := range lines.All() {
		region := p.epoch.Inventory.Place(line).Region
		w := p.waits[region]
		if window-w.last > incident.Memory {
			w.first = window
		}
		p.waits[region] = wait{w.first, window}
		asking.Go(func() {
			waited := time.Duration(window-w.first) * schedule.Window
			if why := p.WhyBlind(ctx, line); why.Metric == wire.WarmingUp && waited.Seconds() < longestWarmUp*why.Value {
				found.Store(line, true)
			}
		})
	}
	asking.Wait()
	return lines.Where(func(line uint32) bool {
		_, warming := found.Load(line)
		return warming
	})
}
