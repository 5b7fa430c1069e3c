package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// report prints the failing cases, and then the summaries.
func report(out io.Writer, results []result) error {
	failing := 0
	for _, r := range results {
		if failures := r.failures(); len(failures) > 0 {
			failing++
			fmt.Fprintf(out, "%s  %s\n", r.name(), strings.Join(failures, "; "))
		}
	}
	fmt.Fprintf(out, "\n%d of %d cases fail.\n", failing, len(results))

	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\nstory\thealthy windows\tblind")
	for _, level := range levels {
		fmt.Fprintf(table, "\tp <= %.0e", level)
	}
	fmt.Fprintln(table, "\tfault windows\tstill alarming\t")
	for _, g := range groupBy(results, func(r result) string { return r.story.Name }) {
		fmt.Fprintf(table, "%s\t%d\t%d", g.name, g.healthy, g.blind.hits)
		for i := range levels {
			fmt.Fprintf(table, "\t%s", g.againstAllowance(i))
		}
		fmt.Fprintf(table, "\t%s\t%s\t", g.held.percent(), g.stuck)
		if g.invalid() {
			fmt.Fprint(table, "invalid")
		}
		fmt.Fprintln(table)
	}

	obvious := slices.DeleteFunc(slices.Clone(results), func(r result) bool { return r.plan.lay == nil || r.plan.jolts })
	fmt.Fprintln(table, "\nsamples a window\tobvious faults\tfirst window\tby the fourth\tall windows\tstill alarming")
	for _, g := range groupBy(obvious, result.samplesAWindow) {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", g.name, g.first.tries, g.first.percent(), g.byFourth.percent(), g.held.percent(), g.stuck)
	}
	return table.Flush()
}

// failures describes each way in which a case failed.
func (s score) failures() (failures []string) {
	if s.invalid() {
		var counts []string
		for i, level := range levels {
			counts = append(counts, fmt.Sprintf("%s at %.0e", s.againstAllowance(i), level))
		}
		failures = append(failures, fmt.Sprintf("INVALID %s, least %.0e @%s", strings.Join(counts, ", "), s.leastP, s.least))
	}
	if s.first.short() || s.held.short() {
		kind := "FADES"
		if s.byFourth.short() {
			kind = "MISSED"
		} else if s.first.short() {
			kind = "LATE"
		}
		failures = append(failures, fmt.Sprintf("%s first %s, by the fourth %s, all windows %s @%s", kind, s.first, s.byFourth, s.held, s.miss))
	}
	if s.ringing.hits > 0 {
		failures = append(failures, fmt.Sprintf("RINGS in %s windows, still alarming %s @%s", s.ringing, s.stuck, s.ring))
	}
	return failures
}

func (t tally) againstAllowance(level int) string {
	allowed := levels[level] * float64(t.healthy)
	if allowed >= 10 {
		return fmt.Sprintf("%d/%.0f", t.below[level], allowed)
	}
	return fmt.Sprintf("%d/%.1g", t.below[level], allowed)
}

func (r ratio) String() string { return fmt.Sprintf("%d/%d", r.hits, r.tries) }

func (r ratio) percent() string {
	if r.tries == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(r.hits)/float64(r.tries))
}

func (r result) samplesAWindow() string {
	switch {
	case r.feed.uneven:
		return "uneven"
	case r.poll > r.window:
		return "under 1"
	}
	return strconv.Itoa(r.window / r.poll)
}

type group struct {
	name string
	tally
}

// groupBy sums the results that share a name, in the order in which the names first appear.
func groupBy(results []result, nameOf func(result) string) (groups []group) {
	for _, r := range results {
		name := nameOf(r)
		i := slices.IndexFunc(groups, func(g group) bool { return g.name == name })
		if i < 0 {
			i, groups = len(groups), append(groups, group{name: name})
		}
		groups[i].add(r.tally)
	}
	return groups
}
