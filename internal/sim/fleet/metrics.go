package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// catchUp is how many windows a collector gets to make up for its warming.
// After that it counts as ready, and its lateness shows in the score.
const catchUp = 30

// settling is how long a collector with a live feed must keep time before it counts as ready. Its warming makes its first samples late,
// and it repeats a fault that it has found in late samples for 1.5 s at least. With short windows, that would be scored as false alerts.
const settling = 2 * time.Second

// equip makes a member run the real collector, whose test sees only samples.
func (f *fleet) equip(m *member, link uplink.Config) error {
	var (
		running context.Context
		fail    context.CancelCauseFunc
		p       *poller
		polls   int
		c       *collector.Collector
		// behindAt is when it last polled too late, or first did.
		behindAt time.Time
		// stopLive ends the live feed, and is nil without one.
		stopLive context.CancelFunc
	)
	c, err := collector.New(collector.Config{
		Uplink: link, Window: f.schedule.Window, Test: telemetry.Config(),
		Poll: func(window int64, lines []string, d *detect.Detector) {
			if p == nil || !slices.Equal(p.names, lines) {
				fresh := p == nil
				if p = f.pollers.of(lines); fresh {
					p.warm(d, window)
				}
				if stopLive != nil {
					stopLive()
					stopLive = nil
				}
			}
			if stopLive == nil {
				p.feed(d, m.id, window)
			}
			if !f.Live {
				d.Settle(window)
			} else if stopLive == nil {
				var live context.Context
				live, stopLive = context.WithCancel(running)
				go f.feedLive(live, c, m.id, p, window+1)
			}
			polls++
			now := m.uplink.Now()
			onTime := now.Before(f.schedule.Close(window + 1))
			if polls == 1 || !onTime {
				behindAt = now
			}
			settled := !f.Live || now.Sub(behindAt) >= settling
			if polls > catchUp || onTime && settled {
				m.warm.Store(true)
			}
		},
		OnReport: func(report wire.Report) {
			if err := f.sent.add(m.name, m.uplink.Assignment().For(report.Window).Lines, report); err != nil {
				fail(err)
			}
			due := f.schedule.Close(report.Window).Add(f.stage.Delay(report.Window, m.id))
			pace.Sleep(running, due.Sub(m.uplink.Now()))
		},
	})
	if err != nil {
		return err
	}
	m.uplink = c.Uplink()
	m.run = func(ctx context.Context) error {
		running, fail = context.WithCancelCause(ctx)
		defer fail(nil)
		if err := c.Run(running); err != nil {
			return err
		}
		return context.Cause(running)
	}
	return nil
}

// pollers holds a poller for each list of lines that the fleet has met.
type pollers struct {
	source telemetry.Source
	world  *world.World
	truth  recent[func(line uint32) (world.Fault, bool)]

	mu      sync.Mutex
	byFirst map[string]*poller
}

func newPollers(w *world.World, window time.Duration) *pollers {
	return &pollers{
		source: telemetry.Source{Seed: w.Config().Seed, Window: window, OneMetric: true},
		world:  w, byFirst: map[string]*poller{},
	}
}

func (ps *pollers) of(names []string) *poller {
	if len(names) == 0 {
		return &poller{pollers: ps}
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.byFirst[names[0]]; p != nil && slices.Equal(p.names, names) {
		return p
	}
	ps.byFirst[names[0]] = &poller{pollers: ps, names: names, lines: lineIDs(ps.world, names)}
	return ps.byFirst[names[0]]
}

// A poller measures one committee's lines. Each of its collectors has samples of
// its own, but they share the cost of the history before the start.
type poller struct {
	*pollers
	names []string
	lines []uint32

	warming sync.Once
	warmed  *detect.Detector
}

// warm gives d the baselines of a collector that has been running for a while.
func (p *poller) warm(d *detect.Detector, first int64) {
	p.warming.Do(func() {
		p.warmed = d.Clone()
		// Another member may start a little earlier, on windows that must still be open.
		p.source.Warm(p.warmed, p.lines, first-1)
	})
	*d = *p.warmed.Clone()
}

// feed gives d what one collector measures in a window.
func (p *poller) feed(d *detect.Detector, collector uint32, window int64) {
	source, fault := p.view(collector, window)
	source.Feed(d, p.lines, window, fault)
}

// view returns where a collector's samples come from, and the faults that it sees in a window.
func (p *poller) view(collector uint32, window int64) (telemetry.Source, func(line uint32) telemetry.Fault) {
	find, source := p.truth.get(window, p.world.Finder), p.source
	source.Poller = 1 + uint64(collector)
	return source, func(line uint32) telemetry.Fault {
		if p.world.Off(line) {
			return p.faultless(line)
		}
		fault, _ := find(line)
		return telemetry.FaultOf(p.world.Seen(fault, collector))
	}
}

// faultless returns a line's state while no fault is planted.
func (p *poller) faultless(line uint32) telemetry.Fault {
	if p.world.Off(line) {
		return telemetry.Fault{Kind: telemetry.Silent}
	}
	return telemetry.Fault{}
}

// recent remembers a value for each of the last few windows asked for.
type recent[T any] struct {
	mu    sync.Mutex
	slots [3]struct {
		window int64
		value  T
	}
}

func (r *recent[T]) get(window int64, compute func(int64) T) T {
	r.mu.Lock()
	defer r.mu.Unlock()
	slot := &r.slots[window%int64(len(r.slots))]
	if slot.window != window {
		slot.window, slot.value = window, compute(window)
	}
	return slot.value
}
