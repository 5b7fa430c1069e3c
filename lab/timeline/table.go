package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/quorvet/quorvet/internal/sim/score"
)

type tableCommand struct {
	Folders []string `arg:"" help:"One for each machine, with any of aggregator.log, readings.json and score.json."`
	Mbit    float64  `default:"1000" help:"An aggregator's link."`
}

// A phase is a step of a window, which each of some machines finishes at its own time.
type phase struct {
	name string
	// ends returns when half had finished, nine tenths, and the last.
	ends func(*window) [3]float64
	// onLeader says that only the leader's time is of interest.
	onLeader bool
}

var phases = []phase{
	{name: "Reports reach their owners", ends: func(w *window) [3]float64 {
		return [3]float64{quantile(w.all("half_ms"), 0.5), quantile(w.all("most_ms"), 0.5), quantile(w.all("stopped_ms"), 1)}
	}},
	{name: "Owners have merged", ends: func(w *window) [3]float64 { return spread(w.all("merged_ms")) }},
	{name: "The leader has enough views", onLeader: true, ends: func(w *window) [3]float64 { return spread(w.all("ranked_ms")) }},
	{name: "It has ranked them", onLeader: true, ends: func(w *window) [3]float64 { return spread(w.all("proposed_ms")) }},
	{name: "Aggregators have the set", ends: func(w *window) [3]float64 { return spread(w.all("applied_ms")) }},
	{name: "Readers have it", ends: func(w *window) [3]float64 { return spread(w.reads) }},
}

func quantile(values []float64, share float64) float64 {
	return score.Percentile(slices.Sorted(slices.Values(values)), share)
}

func spread(values []float64) [3]float64 {
	return [3]float64{quantile(values, 0.5), quantile(values, 0.9), quantile(values, 1)}
}

// Run prints a table for each kind of window.
func (c *tableCommand) Run() error {
	r, err := load(c.Folders)
	if err != nil {
		return err
	}
	c.print(os.Stdout, r)
	return nil
}

func (c *tableCommand) print(out io.Writer, r run) {
	kinds := map[string][]*window{}
	for _, w := range r {
		kinds[w.kind()] = append(kinds[w.kind()], w)
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		windows := kinds[kind]
		var reads []float64
		for _, w := range windows {
			reads = append(reads, w.reads...)
		}
		fmt.Fprintf(out, "%s: %d windows. A typical read took %.0f ms, and the slowest 1%% %.0f ms.\n\n", kind, len(windows), quantile(reads, 0.5), quantile(reads, 0.99))
		fmt.Fprintln(out, "| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle | disk | link |\n| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |")
		for i, p := range phases {
			fmt.Fprintf(out, "| %s | %s | %s |\n", p.name, typicalEnds(windows, p), c.shares(used(windows, i)))
		}
		fmt.Fprintf(out, "\n%s\n\n", lastOwners(windows))
	}
}

func (w *window) kind() string {
	kind := "Calm"
	if w.storm {
		kind = "Storm"
	}
	if w.newLeader {
		return kind + ", with a new leader"
	}
	return kind
}

// typicalEnds has the median over the windows.
func typicalEnds(windows []*window, p phase) string {
	var ends [3][]float64
	for _, w := range windows {
		for i, end := range p.ends(w) {
			ends[i] = append(ends[i], end)
		}
	}
	return fmt.Sprintf("%.0f | %.0f | %.0f", quantile(ends[0], 0.5), quantile(ends[1], 0.5), quantile(ends[2], 0.5))
}

// used adds up what the machines did from the 90% of the phases before one until its own.
func used(windows []*window, phase int) (sum reading) {
	for _, w := range windows {
		from, to := 0.0, phases[phase].ends(w)[1]
		for _, before := range phases[:phase] {
			from = max(from, before.ends(w)[1])
		}
		for m, marks := range w.marks {
			if _, led := marks["ranked_ms"]; w.tookPart(m) && (led || !phases[phase].onLeader) {
				sum = sum.plus(1, m.between(w, from, to))
			}
		}
	}
	return sum
}

func (m *machine) between(w *window, from, to float64) reading {
	first, hasFirst := m.at(w, from)
	last, hasLast := m.at(w, to)
	if !hasFirst || !hasLast || to <= from {
		return reading{}
	}
	return last.plus(-1, first)
}

// shares are of the cores' time, but for the disk's and the busier direction of the link.
func (c *tableCommand) shares(u reading) string {
	if u.At == 0 {
		return " | | | | | "
	}
	percent := func(ms float64) float64 { return 100 * max(0, ms) / u.At / float64(u.Cores) }
	busy := max(u.Program, u.Machine)
	return fmt.Sprintf("%.0f%% | %.0f%% | %.0f%% | %.0f%% | %.0f%% | %.0f%%", percent(u.Program), percent(busy-u.Program), percent(u.Stolen),
		max(0, 100-percent(busy+u.Stolen)), 100*u.Disk/u.At, 100*max(u.Sent, u.Received)*8/(u.At*c.Mbit*1000))
}

// lastOwners compares the owner that merged last with the others, up to its end.
func lastOwners(windows []*window) string {
	var last, others reading
	var lasts, rest float64
	timesLast := map[string]int{"": 0}
	for _, w := range windows {
		owners := slices.DeleteFunc(slices.Collect(maps.Keys(w.marks)), func(m *machine) bool { return !w.tookPart(m) || w.marks[m]["merged_ms"] == 0 })
		slices.SortFunc(owners, func(a, b *machine) int { return cmp.Compare(w.marks[b]["merged_ms"], w.marks[a]["merged_ms"]) })
		for i, m := range owners {
			u := m.between(w, 0, w.marks[m]["merged_ms"])
			if i == 0 {
				last, lasts = last.plus(1, u), lasts+1
				timesLast[m.name]++
			} else {
				others, rest = others.plus(1, u), rest+1
			}
		}
	}
	account := func(u reading, n float64) string {
		return fmt.Sprintf("%.1f MB, %.0f ms of Quorvet's, %.0f of the kernel's and others', and %.0f stolen", u.Received/n/1e6, u.Program/n, max(0, u.Machine-u.Program)/n, u.Stolen/n)
	}
	return fmt.Sprintf("Until it had merged, the last owner took %s. The others took %s. One machine was last %d times.",
		account(last, lasts), account(others, rest), slices.Max(slices.Collect(maps.Values(timesLast))))
}
