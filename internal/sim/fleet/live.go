package fleet

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
)

// roundsAWindow is how often a live poller delivers.
const roundsAWindow = 10

// drawn is a sample that is not due yet.
type drawn struct {
	position, metric int32
	at               int64 // Unix nanoseconds
	value            float64
}

// A livePoller delivers samples as they are measured, as a real feed would.
type livePoller struct {
	schedule wire.Schedule
	now      func() time.Time
	// lag is how long it takes to deliver.
	lag    time.Duration
	rounds [roundsAWindow][]drawn
	told   []telemetry.Sample
}

func newLivePoller(schedule wire.Schedule, now func() time.Time) *livePoller {
	return &livePoller{schedule: schedule, now: now, lag: rand.N(schedule.Window / 100)}
}

// poll delivers a window's samples, a round at a time. It reports whether ctx lasted.
func (p *livePoller) poll(ctx context.Context, window int64, source telemetry.Source, lines []uint32, fault func(line uint32) telemetry.Fault, deliver func([]drawn)) bool {
	// The window's samples are drawn before the first is due, but after the last window has been decided.
	start, gap := p.schedule.Start(window), p.schedule.Window/roundsAWindow
	if !pace.Sleep(ctx, start.Add(gap/2+rand.N(gap/2)).Sub(p.now())) {
		return false
	}
	for position, line := range lines {
		p.told = source.Append(p.told[:0], line, window, fault(line))
		for _, sample := range p.told {
			round := &p.rounds[sample.Time.Sub(start)/gap]
			*round = append(*round, drawn{int32(position), int32(sample.Metric), sample.Time.UnixNano(), sample.Value})
		}
	}
	for i, round := range p.rounds {
		p.rounds[i] = round[:0]
		if p.now().After(p.schedule.End(window).Add(gap)) { // Or it would stay behind for good.
			continue
		}
		if len(round) > 0 && pace.Sleep(ctx, start.Add(time.Duration(i)*gap+gap/2+p.lag).Sub(p.now())) {
			deliver(round)
		}
	}
	return ctx.Err() == nil
}

// feedLive feeds a collector in this process from a window on, until ctx ends.
func (f *fleet) feedLive(ctx context.Context, c *collector.Collector, id uint32, p *poller, window int64) {
	live, series := newLivePoller(f.schedule, c.Uplink().Now), make([]feed.Series, len(p.lines))
	var batch []feed.Sample
	deliver := func(round []drawn) {
		batch = batch[:0]
		for _, d := range round {
			own := &series[d.position] // These lines have one metric each.
			if own.Subject == nil {
				own.Subject, own.Name = &feed.Subject{Line: p.names[d.position]}, &feed.Name{Metric: telemetry.Stories[d.metric].Name}
			}
			batch = append(batch, feed.Sample{Series: own, Time: time.Unix(0, d.at), Value: d.value})
		}
		c.Take(batch, false, new(feed.Receipt))
	}
	for ; ; window++ {
		if source, fault := p.view(id, window); !live.poll(ctx, window, source, p.lines, fault, deliver) {
			return
		}
	}
}
