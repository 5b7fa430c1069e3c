package fleet

import (
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// chanceShift is how far noise has moved a healthy line that alerts.
const chanceShift = 4

func (f *fleet) window(number int64) *world.Window {
	return f.windows.get(number, func(int64) *world.Window { return f.stage.World.Window(number, f.stage.Rule.Cut()) })
}

// why answers for a member that does not run the test, with what it would have measured.
// A liar gives the right metric with wild numbers, and a made-up one before it.
func (f *fleet) why(collector uint32, number int64, name string) []wire.Reason {
	line, err := scenario.LineID(name)
	if err != nil || number == wire.Now { // It has no warm-up or pause by which to explain a blind line.
		return nil
	}
	window := f.window(number)
	fault, faulty := window.Faults.Find(line)
	if window.Storm.Has(line) {
		fault = world.Fault{Line: line, Shift: world.ClearShift}
	} else if !faulty {
		fault = world.Fault{Line: line, Shift: chanceShift}
	}
	source := f.pollers.source
	source.Poller = 1 + uint64(collector)
	mean := func(fault telemetry.Fault) (mean float64) {
		samples := source.Append(nil, line, number, fault)
		for _, sample := range samples {
			mean += sample.Value / float64(len(samples))
		}
		return mean
	}
	metric, seen := telemetry.Stories[source.Metrics(line)[0]].Name, f.stage.World.Seen(fault, collector)
	switch {
	case f.stage.Lying.Has(collector) && f.Scenario.Attack != liar.None:
		return []wire.Reason{{Metric: "a_lie", Value: 1}, {Metric: metric, Value: 1e9, Expected: -1e9}}
	case seen.Shift == 0:
		return nil
	}
	return []wire.Reason{{Metric: metric, Value: mean(telemetry.FaultOf(seen)), Expected: mean(telemetry.Fault{})}}
}
