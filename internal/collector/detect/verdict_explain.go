package detect

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// Explain writes a table of the metrics: what each is taken for, and on whose word.
// Then it lists the lines that had no verdict in the last window, each with its reason.
// withheld, if set, gives a reason that comes before the test's, or "".
func (d *Detector) Explain(w io.Writer, withheld func(line string) string) error {
	d.Learn()
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "METRIC\tSERIES\tFROM\tTAKEN FOR")
	for _, m := range slices.SortedFunc(slices.Values(d.metrics), func(a, b *metric) int { return cmp.Compare(a.name, b.name) }) {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", printable(m.name), m.series.len(), m.config.Origin(), m.describe())
	}
	for _, name := range slices.Sorted(maps.Keys(d.untested)) {
		meaning := d.meaning(name)
		if _, tested := d.ids[name]; meaning.Ignore {
			fmt.Fprintf(table, "%s\t0\t%s\t%s\n", printable(name), meaning.Origin(), meaning)
		} else if !tested {
			fmt.Fprintf(table, "%s\t0\t%s\tnot tested: there are too many metrics\n", printable(name), meaning.Origin())
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	heading := "\nBLIND LINE\tWHY\n"
	for line, p := range d.verdicts.p[:min(len(d.verdicts.p), len(d.lines))] {
		why := ""
		if withheld != nil {
			why = withheld(d.lines[line])
		}
		if why == "" && math.IsNaN(p) {
			why = d.WhyBlind(line)
		}
		if why != "" {
			fmt.Fprintf(table, "%s%s\t%s\n", heading, printable(d.lines[line]), why)
			heading = ""
		}
	}
	return table.Flush()
}

// printable keeps a sender's text from moving the cursor of a terminal, or the columns of a table.
func printable(text string) string {
	if text = text[:min(len(text), 200)]; !strconv.CanBackquote(text) || strings.Contains(text, "\t") {
		return strconv.Quote(text)
	}
	return text
}

// describe gives a metric's meaning, and what its samples have added to that.
func (m *metric) describe() string {
	text := m.config.String()
	if k := m.kinds; !m.settled && k.all > 0 {
		text += fmt.Sprintf(" (%d of %d read as counters)", k.readAsCounters, k.all)
	}
	if m.converted && m.seen {
		text += " (read as whole decibels: unless the config has one, the tolerance is 2, or a tenth if that is more)"
	}
	if m.parts > 0 {
		text += fmt.Sprintf(" (read as decibels, with a scale of %g)", 1/m.parts)
	}
	return text
}

// Guesses describes, once each, the metrics that neither a profile nor the config declares.
func (d *Detector) Guesses(yield func(metric, takenFor string) bool) {
	for _, m := range d.metrics {
		if !m.shown && strings.HasSuffix(m.config.Origin(), "guess") && !m.setup {
			if m.shown = true; !yield(printable(m.name), m.config.String()) {
				return
			}
		}
	}
}
