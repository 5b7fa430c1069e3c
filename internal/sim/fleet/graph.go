package fleet

import (
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// A member works out graphMinutes of its past. Where windows are short it takes one in ten seconds, but for the last exactWindows of the run.
const graphMinutes, exactWindows = 60, 600

// graph answers for any member, since none has a disk. It tests the line's last hour again, from samples that are a function
// of the time. Before the fleet began, the line was healthy. A liar gives wild numbers, and a made-up metric.
func (f *fleet) graph(m *member, name string, query wire.GraphQuery) wire.Graph {
	collector := m.id
	line, err := scenario.LineID(name)
	if err != nil {
		return f.portGraph(m, name, query)
	}
	if int(line) >= f.stage.World.Config().Lines || f.stage.World.Off(line) {
		return wire.Graph{}
	}
	lying := f.stage.Lying.Has(collector) && f.Scenario.Attack != liar.None
	first, end := f.schedule.At((query.End - graphMinutes).Start()), f.schedule.At(query.End.Start())
	source, faults := f.pollers.source, f.faultsOf(line, first, end)
	source.Poller = 1 + uint64(collector)
	d, drawing := detect.New(telemetry.Config(), f.schedule.Window), wire.NewDrawing(query)
	d.SetLines([]string{name})
	source.Warm(d, []uint32{line}, first)
	for window := first; window < end; window++ {
		if fault, taken := faults[window]; taken {
			source.Feed(d, []uint32{line}, window, func(uint32) telemetry.Fault { return telemetry.FaultOf(f.stage.World.Seen(fault, collector)) })
			d.Close(window)
		}
		minute := wire.MinuteOf(f.schedule.Start(window))
		if minute == wire.MinuteOf(f.schedule.End(window)) {
			continue
		}
		for _, p := range d.TakePoints(nil, 0) {
			point := wire.Point{Value: float32(p.Value), Low: float32(p.Low), High: float32(p.High)}
			if lying {
				point = wire.Point{Value: 1e9, Low: -1e9, High: 1e9}
				drawing.Add("a_lie", minute, point)
			}
			drawing.Add(p.Metric, minute, point)
		}
	}
	return drawing.Graph()
}

// portGraph gives the last hour of a port's light. Liars say that it never changed.
func (f *fleet) portGraph(m *member, subject string, query wire.GraphQuery) wire.Graph {
	first, end := f.schedule.At((query.End - graphMinutes).Start()), f.schedule.At(query.End.Start())
	port, known := f.portOf(m, end, subject)
	if !known || f.stage.Degraded == 0 {
		return wire.Graph{}
	}
	drawing, honest := wire.NewDrawing(query), !f.stage.Lying.Has(m.id)
	for window := first; window < end; window += max(1, int64(time.Second/f.schedule.Window)) {
		point := wire.NoPoint()
		point.Value = float32(telemetry.PortLight(port, honest && window >= f.past.first && f.stage.World.DegradedFor(port, window) > 0))
		drawing.Add(telemetry.PortMetric, wire.MinuteOf(f.schedule.Start(window)), point)
	}
	return drawing.Graph()
}

// past remembers the faults of the line that was last asked about, since its whole committee is asked at once.
type past struct {
	first int64 // the fleet's first window

	mu     sync.Mutex
	line   uint32
	end    int64
	faults map[int64]world.Fault
}

// faultsOf returns a line's state in those of the windows [from, end) that its graph takes.
func (f *fleet) faultsOf(line uint32, from, end int64) map[int64]world.Fault {
	p, stride := &f.past, max(1, int64(10*time.Second/f.schedule.Window))
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.line != line || p.end != end {
		p.line, p.end, p.faults = line, end, map[int64]world.Fault{}
		for window := from; window < end; window++ {
			switch {
			case window >= p.first && (window >= end-exactWindows || window%stride == 0):
				p.faults[window], _ = f.stage.World.Finder(window)(line)
			case window%stride == 0:
				p.faults[window] = world.Fault{}
			}
		}
	}
	return p.faults
}
