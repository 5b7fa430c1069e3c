package watch

import (
	"fmt"
	"io"

	"github.com/quorvet/quorvet/internal/sim/score"
)

// Table returns an OnWindow function that prints a heading, then a line for each window.
func Table(out io.Writer) func(score.Row) {
	const layout = "%-12v  %-9v  %8v  %6v  %8v  %6v  %13v  %12v  %10v\n"
	started := false
	return func(r score.Row) {
		if !started {
			started = true
			fmt.Fprintf(out, layout, "window", "status", "alerts", "late", "true", "false", "clear unfound", "weak unfound", "latency")
		}
		fmt.Fprintf(out, layout, r.Window, r.Status, r.Alerts, r.Late, r.True, r.False,
			r.Clear-r.ClearFound, r.Weak-r.WeakFound, fmt.Sprintf("%.0f ms", r.LatencyMS))
	}
}

// Print writes the result for a person to read.
func (r Result) Print(out io.Writer) {
	fmt.Fprintf(out, "\nWindows       %d, of which %d deferred or missing\n", r.Windows, r.Deferred)
	fmt.Fprintf(out, "Mean FDP      %.2f%% of a window's alerts were false (%d of %d in all; the bound is %.0f%%)\n",
		100*r.MeanFDP, r.False, r.Alerts, 100*score.MaxFDP)
	fmt.Fprintf(out, "Clear faults  %.2f%% of %d found\n", 100*r.ClearRecall, r.ClearFaults)
	fmt.Fprintf(out, "Weak faults   %.2f%% of %d found (they are near the noise, and not promised)\n", 100*r.WeakRecall, r.WeakFaults)
	if p := r.Places; p.Alerts+p.Clear > 0 {
		fmt.Fprintf(out, "Places        %.2f%% of %d clear troubles found; %d of %d alerts were false\n", 100*p.Recall(), p.Clear, p.False, p.Alerts)
	}
	fmt.Fprintf(out, "Latency       p50 %.0f ms, p99 %.0f ms, worst %.0f ms, from the close to each of %d readers\n",
		r.LatencyP50MS, r.LatencyP99MS, r.LatencyMaxMS, r.Readers)
	fmt.Fprintf(out, "Late alerts   %d; %.1f lines a window were undecided, and %.1f blind\n", r.LateAlerts, r.UndecidedPerWindow, r.BlindPerWindow)
	fmt.Fprintf(out, "Replicas      %d copies compared, %d unreachable, %d conflicts\n", r.Compared, r.NotCompared, len(r.Conflicts))
	for _, conflict := range r.Conflicts {
		fmt.Fprintf(out, "Conflict      %s\n", conflict)
	}
	if r.ClearOverdue > 0 {
		fmt.Fprintf(out, "Overdue       %d clear faults alerted in a deferred window, or were still awaited; %d were lost\n", r.ClearOverdue, r.ClearLost)
	}
	if r.HiddenFaults > 0 {
		fmt.Fprintf(out, "Hidden        %d clear faults neither alerted nor were blind\n", r.HiddenFaults)
	}
	if r.Captured > 0 {
		fmt.Fprintf(out, "Captured      %d committees had a lying majority, which the guarantee does not cover\n", r.Captured)
	}
}
