package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// A board is the results of one build.
type board struct {
	Terms string
	Rows  []row
}

// A row is one run's tally, with how much of a network it stands for.
type row struct {
	Kind  string
	Poll  time.Duration
	Liars liars
	// Lines of every million are like these, and they have so many faults a day.
	Lines, FaultsADay float64
	Tally             tally
	order             int
}

const heading = "kind\tpoll\tfalse incidents\t(seen)\tfalse lines\tblind lines\tunfound\t(seen)\tmedian delay\tfault healthy\tfault blind\tFDP\tsmall p"

const legend = `For each million lines of the whole network: false incidents and unfound faults a day, and the healthy lines that alert or are blind at any moment.
"fault healthy" and "fault blind" are shares of the faults' time. A row's FDP is of its committee alone, and the total's is of the whole network.
"small p" is how often a polled member's healthy p-values are at most t, over t, at the worst t from 1e-3 to 1e-6. It should be under 1.`

// figures are what one or more rows mean for a million lines.
type figures struct {
	incidents, falseLines, blindLines, missed float64
	seenIncidents, seenMissed, seenFaults     int
	// faults is how many there are a day. The next three are sums over those, and found leaves out the rows that found none.
	faults, delay, hidden, unsure, found float64
	// alerting is how many faulty lines alert at any moment.
	alerting, fdp float64
	// small is the most times that a level of p was passed more often than its size. Over 1 is invalid.
	small float64
}

func share(part, whole int) float64 { return float64(part) / float64(max(whole, 1)) }

func (f *figures) add(r row) {
	t := r.Tally
	f.incidents += r.Lines * share(t.Incidents, t.Well) * float64(day/window)
	// atOnce turns windows in all the run's faults into lines at any moment.
	atOnce := func(windows int) float64 { return r.FaultsADay * share(windows, t.Faults) / float64(day/window) }
	f.falseLines += r.Lines*share(t.False, t.Well) + atOnce(t.Lingering)
	f.blindLines += r.Lines*share(t.Blind, t.Well) + atOnce(t.Waiting)
	f.missed += r.FaultsADay * share(t.Missed, t.Faults)
	f.seenIncidents, f.seenMissed, f.seenFaults = f.seenIncidents+t.Incidents, f.seenMissed+t.Missed, f.seenFaults+t.Faults
	f.faults += r.FaultsADay
	f.hidden += r.FaultsADay * share(t.Hidden, t.Ill)
	f.unsure += r.FaultsADay * share(t.Unsure, t.Ill)
	if len(t.Delays) > 0 {
		found := r.FaultsADay * share(len(t.Delays), t.Faults)
		f.found, f.delay = f.found+found, f.delay+found*t.Delays[len(t.Delays)/2]
	}
	f.alerting += atOnce(t.Ill - t.Hidden - t.Unsure)
	f.fdp = t.FDP
	for i, count := range t.Small {
		f.small = max(f.small, share(count, t.Well)/levels[i])
	}
}

func (f figures) cells() []string {
	return []string{
		rounded(f.incidents), strconv.Itoa(f.seenIncidents), rounded(f.falseLines), rounded(f.blindLines),
		rounded(f.missed), fmt.Sprintf("%d/%d", f.seenMissed, f.seenFaults), inUnit(f.delay/f.found, "s"),
		inUnit(100*f.hidden/f.faults, "%"), inUnit(100*f.unsure/f.faults, "%"), inUnit(100*f.fdp, "%"), rounded(f.small),
	}
}

// rounded keeps three digits, or all those before the point.
func rounded(x float64) string {
	if x >= 100 {
		return strconv.FormatFloat(x, 'f', 0, 64)
	}
	return strconv.FormatFloat(x, 'g', 3, 64)
}

func inUnit(x float64, unit string) string {
	if math.IsNaN(x) {
		return "-"
	}
	return rounded(x) + unit
}

// print writes a table for each sort of liars. Against an earlier board, it has only the rows that differ, as old>new.
func (b board) print(out io.Writer, before board) error {
	fmt.Fprintf(out, "%s\n%s\n", b.Terms, legend)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	var was, is figures
	changed := 0
	for i, r := range b.Rows {
		if i == 0 || r.Liars != b.Rows[i-1].Liars {
			fmt.Fprintf(table, "\nliars: %s\n%s\n", r.Liars, heading)
			was, is = figures{}, figures{}
		}
		old := r
		at := slices.IndexFunc(before.Rows, func(o row) bool { return o.Kind == r.Kind && o.Poll == r.Poll && o.Liars == r.Liars })
		if at >= 0 {
			old.Tally = before.Rows[at].Tally
		}
		if old.Tally.Digest != r.Tally.Digest {
			changed++
		}
		var one, other figures
		one.add(old)
		other.add(r)
		was.add(old)
		is.add(r)
		if at < 0 || !slices.Equal(one.cells(), other.cells()) {
			printRow(table, r.Kind, r.Poll, one, other)
		}
		if i+1 == len(b.Rows) || r.Liars != b.Rows[i+1].Liars {
			was.fdp, is.fdp = was.falseLines/(was.falseLines+was.alerting), is.falseLines/(is.falseLines+is.alerting)
			printRow(table, "total", 0, was, is)
		}
	}
	if before.Rows != nil {
		fmt.Fprintf(table, "\nSome polled p-value differs in %d of %d rows.\n", changed, len(b.Rows))
	}
	return table.Flush()
}

func printRow(out io.Writer, name string, poll time.Duration, was, is figures) {
	cells := is.cells()
	for i, old := range was.cells() {
		if old != cells[i] {
			cells[i] = old + ">" + cells[i]
		}
	}
	every := "-"
	if poll > 0 {
		every = rounded(poll.Seconds()) + "s"
	}
	fmt.Fprintf(out, "%s\t%s\t%s\n", name, every, strings.Join(cells, "\t"))
}
