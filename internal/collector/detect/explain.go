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

	"github.com/quorvet/quorvet/internal/model/wire"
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
	if k := m.kinds; !m.config.Settled() && k.all > 0 {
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

// WhyBlind says why a line had no verdict in the last window.
func (d *Detector) WhyBlind(line int) string {
	d.Learn()
	if d.Cause(line) == wire.PowerLost {
		return "it is off: its equipment says that it has lost power"
	}
	end := (d.buffer.closed + 1) * d.buffer.length
	if k := d.markOf(line, end); k != nil {
		return printable(k.Metric) + ": " + whyDropped[k.Why]
	}
	why, best := "no sample has come, or only ignored ones", 0
	for _, r := range d.index[line].refs {
		m, s, o := d.at(r)
		if reason, weight := s.whyBlind(m, o, end); weight > best {
			why, best = printable(s.name(m))+": "+reason, weight
		}
	}
	return why
}

// whyBlind returns what keeps a series from a verdict, with a weight. One that needs an operator outweighs one that passes.
func (s *series) whyBlind(m *metric, o *binding, end int64) (reason string, weight int) {
	current := s.current(o, end)
	switch {
	case o.rare().Rivalled && !s.Retired:
		return "another state has come under other labels, and may be the same link: have its device send both again, or accept the line", 9
	case o.unsure() && !s.Retired:
		return "a change of it may have been lost: have its device send it again, or accept the line", 9
	case o.leftZero() && !s.Retired:
		return "it had only been 0, and is now dimmer: if it has only begun to measure, accept the line", 9
	case o.rare().swapped:
		return "it has changed rates with another ifIndex: if they were only numbered anew, accept the line, and send ifName", 9
	case !current && s.HeldSince != 0:
		return "it stopped while it was faulty: bring it back, or accept the line", 9
	case !current && end <= o.rare().untestedUntil && o.Unlike >= unlikeFrom:
		return "its poller has stopped, and the standby had given other values: bring it back, or accept the line", 8
	case current && s.contradicted(m) != "":
		return s.contradicted(m), 8
	case !current && s.missed(m, o, end) && !o.sibling && m.due:
		return m.whyDue(), 7
	case !current && s.missed(m, o, end):
		return "it has stopped, and no new series has taken its place: bring it back, or accept the line", 7
	case current && s.Reach == unreached && m.role == linkState && !m.config.Declared():
		return fmt.Sprintf("it is %g, and has never been 1, which was taken for up: state its healthy codes", s.Reader.LastValue), 6 - 4*int(oneIf(o.sibling))
	case current && s.Reach == unreached:
		return "it has never worked", 6 - 4*int(oneIf(o.sibling))
	case current && s.sunk():
		return "its traffic may have collapsed: if it is well, accept the line", 6
	case current && s.addsUp():
		return "it has begun to add up like a counter: if it is one, state its kind, or accept the line", 6
	case current && s.errorsStayRisen():
		return "its errors come more often than they did: if it is well, accept the line", 6
	case current && s.unreadable():
		return "it restarts too often to give a rate", 6
	case current && s.unheard(m, end):
		return "it has stopped answering, and the fault is not yet clear", 5
	case current && s.Paced && s.Withheld && m.role == success:
		return "it has lost some probes: either it was just repaired, or its modem limits pings and somebody else may be using them up", 5
	case current && (s.Withheld || s.unwatched):
		return "it may be faulty, and it is too early to say", 5
	case current && (m.result && s.Reader.LastValue != 0 || m.setup && s.Reader.LastValue == 0):
		return "the poller could not probe", 5
	case s.Reader.LastTime == 0 && !s.Retired:
		return "none of its samples has been tested yet", 1
	case !current && !s.Retired:
		return "it has stopped", 1 + 3*int(oneIf(m.liveness != showsNothing || s.vanished(m, o, end)))
	case current && s.Baseline.Age >= seeds && s.neverLive(m):
		return "it has only had the reading of a dead line", 3
	case current && s.P == 0:
		return "its baseline is being learnt", 3
	}
	return "it has only just begun to work", int(oneIf(current))
}
