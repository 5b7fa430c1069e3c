// Package decide decides one window offline, from a CSV file of reports, with
// the rule that a cluster of the same size would use.
package decide

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/table"
)

// batchLines is how many lines are merged at once, as if of one committee.
const batchLines = 4096

// Options sizes the rule. A size of 0 is inferred from the file.
type Options struct {
	Lines, PerLine int
	Alpha          float64
}

// Alert is a line that the rule flags, with its merged e-value.
type Alert struct {
	Line string
	E    fdr.E
}

// Result is a decided window.
type Result struct {
	// Alerts are in descending order of e-value, and then by name.
	Alerts []Alert
	// Lines and PerLine are the sizes that were used, given or inferred.
	Lines, PerLine int
	// Blind counts the lines in the file that have too few verdicts to alert.
	Blind int
	// Unlisted counts the lines of the inventory that the file does not name.
	Unlisted int
	// Repeats counts the rows that were ignored, because the same collector had
	// already reported on the same line.
	Repeats int
}

// Window reads CSV with the columns line, collector and p, and decides it.
func Window(ctx context.Context, r io.Reader, options Options) (Result, error) {
	// Bad options are refused before a long read.
	if _, err := newRule(cmp.Or(options.Lines, 1), cmp.Or(options.PerLine, 1), options.Alpha); err != nil {
		return Result{}, err
	}
	file, err := readRows(ctx, r, options.Lines)
	if err != nil {
		return Result{}, err
	}
	repeats, widest, width := file.dropRepeats()
	if options.PerLine > 0 && width > options.PerLine {
		return Result{}, fmt.Errorf("line %q has %d collectors, but --per-line is %d", file.lines.Name(widest), width, options.PerLine)
	}
	result := Result{
		Lines:   cmp.Or(options.Lines, file.lines.Len()),
		PerLine: cmp.Or(options.PerLine, width),
		Repeats: repeats,
	}
	if result.Unlisted = result.Lines - file.lines.Len(); file.count == 0 {
		return result, nil
	}
	rule, err := newRule(result.Lines, result.PerLine, options.Alpha)
	if err != nil {
		return Result{}, err
	}
	candidates, blind := file.merge(rule)
	result.Alerts, result.Blind = file.named(rule.Rank(candidates)), blind
	return result, nil
}

func newRule(lines, perLine int, alpha float64) (*fdr.Rule, error) {
	params, err := fdr.DefaultParams(lines, perLine, alpha)
	if err != nil {
		return nil, err
	}
	return fdr.NewRule(params)
}

func (f *rows) merge(rule *fdr.Rule) (candidates []fdr.Candidate, blind int) {
	reports := make([]*fdr.Report, rule.Params().PerLine)
	for seat := range reports {
		reports[seat] = &fdr.Report{}
	}
	var first uint32
	for batch := range slices.Chunk(f.latest, batchLines) {
		f.fill(reports, batch)
		view := rule.Merge(len(batch), reports)
		for _, c := range view.Candidates {
			candidates = append(candidates, fdr.Candidate{Line: first + c.Line, E: c.E})
		}
		blind += len(view.Blind)
		first += batchLines
	}
	return candidates, blind
}

// fill deals the rows of a batch of lines into reports. The rule treats all
// seats alike, so it does not matter which collector takes which.
func (f *rows) fill(reports []*fdr.Report, batch []uint32) {
	for _, report := range reports {
		report.Lines, report.P, report.NoData = report.Lines[:0], report.P[:0], report.NoData[:0]
	}
	for position, id := range batch {
		free := reports
		for ; id != 0; id = f.at(id).earlier {
			if row := f.at(id); !row.missing {
				free[0].Lines, free[0].P = append(free[0].Lines, uint32(position)), append(free[0].P, row.p)
				free = free[1:]
			}
		}
		for _, report := range free {
			report.NoData = append(report.NoData, uint32(position))
		}
	}
}

func (f *rows) named(ranked []fdr.Candidate) []Alert {
	alerts := make([]Alert, len(ranked))
	for i, c := range ranked {
		alerts[i] = Alert{f.lines.Name(c.Line), c.E}
	}
	slices.SortFunc(alerts, func(a, b Alert) int {
		if a.E != b.E {
			return cmp.Compare(b.E, a.E)
		}
		return cmp.Compare(a.Line, b.Line)
	})
	return alerts
}

// WriteCSV writes the alerts with the columns line and e_value.
func (r Result) WriteCSV(w io.Writer) error {
	out := table.NewWriter(w)
	if err := out.Write("line", "e_value"); err != nil {
		return err
	}
	for _, alert := range r.Alerts {
		if err := out.Write(alert.Line, strconv.FormatFloat(alert.E.Float(), 'g', 4, 64)); err != nil {
			return err
		}
	}
	return out.Flush()
}
