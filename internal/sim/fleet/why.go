package fleet

import (
	"strings"
	"time"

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
func (f *fleet) why(m *member, number int64, name string) []wire.Reason {
	if place, asksOfRepair := strings.CutPrefix(name, wire.RepairSubject); asksOfRepair {
		return f.repairOf(m, place)
	}
	if number == wire.Now { // It has no warm-up or pause by which to explain a blind line.
		return nil
	}
	window := f.window(number)
	line, err := scenario.LineID(name)
	if err != nil {
		return f.whyPort(m, window, name)
	}
	collector := m.id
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
	reason := wire.Reason{Metric: metric, Value: mean(telemetry.FaultOf(seen)), Expected: mean(telemetry.Fault{})}
	if window.LostSignal(line) {
		reason.Cause = wire.SignalLost
	}
	return []wire.Reason{reason}
}

// whyPort answers for the port that a subject stands for.
func (f *fleet) whyPort(m *member, window *world.Window, subject string) []wire.Reason {
	port, known := f.portOf(m, window.Number, subject)
	switch trouble := window.Ports[port]; {
	case !known:
	case f.stage.Lying.Has(m.id) && f.Scenario.Attack != liar.None:
		return []wire.Reason{{Metric: "a_lie", Value: 1}, {Metric: telemetry.PortMetric, Value: 1e9, Expected: -1e9}}
	case trouble.Degraded > 0:
		return []wire.Reason{{Metric: telemetry.PortMetric, Value: telemetry.PortLight(port, true), Expected: telemetry.PortLight(port, false)}}
	}
	return nil
}

// repairOf vouches for a place against which the member has nothing to say now. So a liar never does for a port.
func (f *fleet) repairOf(m *member, subject string) []wire.Reason {
	assignment := m.uplink.Assignment()
	if assignment == nil || f.whyPort(m, f.window(assignment.Schedule().LastClosed(time.Now())), subject) != nil {
		return nil
	}
	return []wire.Reason{{Metric: wire.Repaired}}
}

// portOf returns the number of a member's port that a subject stands for.
func (f *fleet) portOf(m *member, window int64, subject string) (port uint32, known bool) {
	assignment := m.uplink.Assignment()
	if assignment == nil {
		return 0, false
	}
	lines := lineIDs(f.stage.World, assignment.For(window).LinesOfSubject(subject))
	if len(lines) == 0 || lines[0]/world.PortLines != lines[len(lines)-1]/world.PortLines {
		return 0, false
	}
	return lines[0] / world.PortLines, true
}
