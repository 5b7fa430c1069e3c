package demo

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/child"
	"github.com/quorvet/quorvet/internal/sim/fleet"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/watch"
)

// Result is what `demo --json` prints.
type Result struct {
	watch.Result
	Failovers
	Edits
	// KilledByHand counts the aggregators that something other than the demo killed.
	KilledByHand int `json:"killed_by_hand"`
	// Elections counts the terms that began while windows were being scored. A kill of the leader takes one, and a restart three.
	Elections uint64 `json:"elections"`
	// AggregatorCPU and FleetCPU are core-seconds for each window's length of
	// the run, over all of their processes.
	AggregatorCPU float64 `json:"aggregator_cpu_s_per_window"`
	FleetCPU      float64 `json:"fleet_cpu_s_per_window"`
	// AggregatorMemory is the most that any one aggregator held, its start included.
	AggregatorMemory float64 `json:"aggregator_peak_mib"`
	// MergerCPU and MergerMemory are the same for the mergers alone.
	MergerCPU    float64 `json:"merger_cpu_s_per_window,omitempty"`
	MergerMemory float64 `json:"merger_peak_mib,omitempty"`
	// RealCollectors counts those that were processes of their own. Each took CollectorCPU of a core, in percent, and waited
	// CollectorWait milliseconds a window for one, on average. CollectorMemory is the most that any held, the shared program included.
	RealCollectors  int     `json:"real_collectors,omitempty"`
	CollectorCPU    float64 `json:"collector_cpu_percent,omitempty"`
	CollectorWait   float64 `json:"collector_wait_ms_per_window,omitempty"`
	CollectorMemory float64 `json:"collector_peak_mib,omitempty"`
	// FleetReady is the seconds from the fleet's start until every collector had its links, and its test was warm.
	FleetReady float64 `json:"fleet_ready_s"`

	Lines       int               `json:"lines"`
	Collectors  int               `json:"collectors"`
	PerLine     int               `json:"per_line"`
	Aggregators int               `json:"aggregators"`
	Mergers     int               `json:"mergers,omitempty"`
	WindowMS    int64             `json:"window_ms"`
	Scenario    scenario.Scenario `json:"scenario"`
}

// A sample is the state of the counters at one moment.
type sample struct {
	at                          time.Time
	aggregators, mergers, fleet child.Usage
	// collectors is that of the real ones, of which there are so many.
	collectors child.Usage
	real       int
	term       uint64
}

func (r *run) sample() sample {
	s := sample{at: time.Now(), aggregators: r.cluster.Usage(), term: r.cluster.Term()}
	s.mergers = r.cluster.UsageOf(func(m folder.Member) bool { return m.Merger })
	for _, process := range r.fleet {
		s.fleet = s.fleet.Plus(process.Usage())
	}
	s.collectors, s.real = fleet.RealUsage(r.cluster.Dir)
	return s
}

func (r *run) result(scored watch.Result, failovers Failovers, before, after sample) *Result {
	// Each window costs one burst at its close, so count closes and not time.
	schedule := r.cluster.Schedule
	closes := float64(max(1, schedule.LastClosed(after.at)-schedule.LastClosed(before.at)))
	perWindow := func(from, to child.Usage) float64 { return math.Round((to.CPU-from.CPU).Seconds()/closes*1000) / 1000 }
	result := &Result{
		Result: scored, Failovers: failovers, KilledByHand: int(r.killedByHand.Load()), Elections: after.term - min(before.term, after.term),
		AggregatorCPU: perWindow(before.aggregators, after.aggregators), FleetCPU: perWindow(before.fleet, after.fleet),
		AggregatorMemory: math.Round(float64(after.aggregators.PeakMemory) / (1 << 20)),
		MergerCPU:        perWindow(before.mergers, after.mergers), MergerMemory: math.Round(float64(after.mergers.PeakMemory) / (1 << 20)),
		FleetReady: r.linking.Round(100 * time.Millisecond).Seconds(), Mergers: len(r.cluster.Aggregators.Mergers()),
		Lines: r.Lines, Collectors: r.Collectors, PerLine: r.stage.Epoch.Rule.PerLine,
		Aggregators: len(r.cluster.Aggregators), WindowMS: schedule.Window.Milliseconds(), Scenario: r.Scenario,
	}
	if each := float64(after.real); each > 0 {
		result.RealCollectors, result.CollectorMemory = after.real, math.Round(float64(after.collectors.PeakMemory)/(1<<20))
		result.CollectorCPU = math.Round(perWindow(before.collectors, after.collectors)/each/schedule.Window.Seconds()*10_000) / 100
		result.CollectorWait = math.Round(float64((after.collectors.Waited-before.collectors.Waited).Milliseconds())/each/closes*10) / 10
	}
	return result
}

// Print writes the result for a person to read.
func (r *Result) Print(out io.Writer) {
	r.Result.Print(out)
	if r.Kills > 0 {
		fmt.Fprintf(out, "Kills         %d, of which %d came before the commit; those windows' p99 was %.0f ms\n", r.Kills, r.BeforeCommit, r.LatencyP99)
	}
	if r.Restarts > 0 {
		fmt.Fprintf(out, "Restarts      %d of the next leader, while the site was still down\n", r.Restarts)
	}
	if r.Edits != (Edits{}) {
		fmt.Fprintf(out, "Edits         %d addresses changed and %d lines added; an edit's p99 was %.0f ms\n", r.AddressesChanged, r.LinesAdded, r.EditLatencyP99)
	}
	if r.AggregatorMemory > 0 {
		fmt.Fprintf(out, "Aggregators   %.3f core-seconds a window in all, at most %.0f MiB each, %d new terms\n",
			r.AggregatorCPU, r.AggregatorMemory, r.Elections)
	}
	if r.RealCollectors > 0 {
		fmt.Fprintf(out, "Collectors    %d real ones, each at %.2f%% of a core and at most %.0f MiB, waiting %.1f ms a window for a core\n",
			r.RealCollectors, r.CollectorCPU, r.CollectorMemory, r.CollectorWait)
	}
	if r.MergerMemory > 0 {
		fmt.Fprintf(out, "Mergers       %.3f of those core-seconds, at most %.0f MiB each\n", r.MergerCPU, r.MergerMemory)
	}
}
