package fleet

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
)

// roundsAWindow is how often a live poller delivers.
const roundsAWindow = 10

// drawn is a sample that is not due yet.
type drawn struct {
	series *feed.Series
	at     int64 // Unix nanoseconds
	value  float64
}

// feedLive passes a collector its samples as they are measured, from a window on, as a real feed would. It ends with ctx.
func (f *fleet) feedLive(ctx context.Context, c *collector.Collector, id uint32, p *poller, window int64) {
	series := make([]feed.Series, len(p.lines))
	gap, lag := f.schedule.Window/roundsAWindow, rand.N(f.schedule.Window/100)
	var rounds [roundsAWindow][]drawn
	var told []telemetry.Sample
	var batch []feed.Sample
	for ; ; window++ {
		// The window's samples are drawn before the first is due, but after the last window has been decided.
		start := f.schedule.Start(window)
		if pace.Sleep(ctx, start.Add(gap/2+rand.N(gap/2)).Sub(c.Uplink().Now())); ctx.Err() != nil {
			return
		}
		source, fault := p.view(id, window)
		for position, line := range p.lines {
			told = source.Append(told[:0], line, window, fault(line))
			for _, sample := range told {
				series[position].Line, series[position].Metric = p.names[position], telemetry.Stories[sample.Metric].Name
				round := &rounds[sample.Time.Sub(start)/gap]
				*round = append(*round, drawn{&series[position], sample.Time.UnixNano(), sample.Value})
			}
		}
		for i, round := range rounds {
			pace.Sleep(ctx, start.Add(time.Duration(i)*gap+gap/2+lag).Sub(c.Uplink().Now()))
			batch, rounds[i] = batch[:0], round[:0]
			for _, d := range round {
				batch = append(batch, feed.Sample{Series: d.series, Time: time.Unix(0, d.at), Value: d.value})
			}
			c.Take(batch, false, new(feed.Receipt))
		}
	}
}
