// Package jury turns a committee's p-values into what a window says of each line, by the product's own rule.
package jury

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A Verdict is what a window says of a line.
type Verdict uint8

// The verdicts.
const (
	Healthy Verdict = iota
	Blind
	Alert
)

// A Jury decides the windows of one committee.
type Jury struct {
	rule  *fdr.Rule
	lines int
	// elsewhere has the clear faults of other committees. The more there are, the less evidence an alert needs.
	elsewhere []fdr.Candidate
}

// New returns the jury of a committee's lines, in an inventory in which so many other lines are clear faults.
func New(lines, seats, inventory, standing int) *Jury {
	j := &Jury{rule: must.Get(fdr.NewRule(must.Get(fdr.DefaultParams(inventory, seats, placement.DefaultAlpha)))), lines: lines}
	reports, dead := make([]*fdr.Report, seats), j.Report(make([]float64, standing))
	for seat := range reports {
		reports[seat] = dead
	}
	for _, c := range j.rule.Merge(standing, reports).Candidates {
		j.elsewhere = append(j.elsewhere, fdr.Candidate{Line: c.Line + uint32(lines), E: c.E})
	}
	return j
}

// Report returns what a member with these p-values sends. NaN is no verdict.
func (j *Jury) Report(values []float64) *fdr.Report {
	report := new(fdr.Report)
	for line, value := range values {
		if math.IsNaN(value) {
			report.NoData = append(report.NoData, uint32(line))
		} else if value < 1 {
			if p := must.Get(fdr.ParseP(value)); p >= j.rule.Cut() {
				report.Lines, report.P = append(report.Lines, uint32(line)), append(report.P, p)
			}
		}
	}
	return report
}

// Decide takes each seat's report, and returns each line's verdict.
func (j *Jury) Decide(reports []*fdr.Report) []Verdict {
	view, verdicts := j.rule.Merge(j.lines, reports), make([]Verdict, j.lines)
	for _, line := range append(view.Blind, view.Contested...) {
		verdicts[line] = Blind
	}
	if len(view.Candidates) == 0 {
		return verdicts
	}
	for _, alert := range j.rule.Rank(append(view.Candidates, j.elsewhere...)) {
		if int(alert.Line) < j.lines {
			verdicts[alert.Line] = Alert
		}
	}
	return verdicts
}

// Places takes each seat's report, and returns the merged e-value of each place that a majority lists.
func (j *Jury) Places(reports []*fdr.Report) []fdr.PlaceCandidate {
	return j.rule.Merge(j.lines, reports).Places
}
