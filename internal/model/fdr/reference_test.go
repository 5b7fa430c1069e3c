package fdr

import (
	"cmp"
	"math/big"
	"slices"
)

// This file restates doc.go as plainly as it can: dense tables,
// full sorts and exact fractions, with none of the real code's shortcuts.

// verdict is what one collector says about one line.
type verdict struct {
	p      P
	noData bool
}

// window is a committee's verdicts by seat and line. A nil row is a missing report.
type window [][]verdict

func (w window) reports(lines []uint32, cut P) []*Report {
	reports := make([]*Report, len(w))
	for seat, row := range w {
		if row == nil {
			continue
		}
		report := &Report{}
		for position, line := range lines {
			if row[line].noData {
				report.NoData = append(report.NoData, uint32(position))
			} else if row[line].p >= cut {
				report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, row[line].p)
			}
		}
		reports[seat] = report
	}
	return reports
}

func fraction[T int | uint32 | uint64 | E](numerator T, denominator uint64) *big.Rat {
	return new(big.Rat).SetFrac(new(big.Int).SetUint64(uint64(numerator)), new(big.Int).SetUint64(denominator))
}

func times(a, b *big.Rat) *big.Rat { return new(big.Rat).Mul(a, b) }

func eightBits(e E) E {
	scale := E(1)
	for e/scale >= 256 {
		scale *= 2
	}
	return e / scale * scale
}

// reaches reports whether e is at least m/(alpha n).
func reaches(params Params, e E, n int) bool {
	alpha := fraction(params.AlphaPPB, billion)
	return times(times(fraction(e, uint64(One)), alpha), fraction(n, 1)).Cmp(fraction(params.Lines, 1)) >= 0
}

// slowMean returns the mean of the n smallest values.
func slowMean(values []E, n int) E {
	var sum E
	for _, e := range slices.Sorted(slices.Values(values))[:n] {
		sum += e
	}
	return eightBits(sum / E(n))
}

func slowMerge(r *Rule, lines int, w window) View {
	k := len(w)
	n := k - (k-1)/2
	var view View
	for line := range uint32(lines) {
		values := make([]E, k)
		var missing, verdicts, votes, strong int
		for seat, row := range w {
			if row == nil {
				missing++
			} else if v := row[line]; !v.noData {
				verdicts++
				values[seat] = r.Calibrate(v.p)
				if v.p.Float() <= r.Cut().Float() {
					votes++
				}
				if v.p.Float() <= Strong.Float() {
					strong++
				}
			}
		}
		atWorst := slices.Clone(values)
		for seat, row := range w {
			if row != nil && row[line].noData {
				atWorst[seat] = r.Calibrate(Strong)
			}
		}
		if e := slowMean(values, n); votes >= n && reaches(r.params, e, r.params.Lines) {
			view.Candidates = append(view.Candidates, Candidate{line, e})
		}
		if verdicts < n {
			view.Blind = append(view.Blind, line)
		}
		withheld := k - missing - verdicts
		suspected := withheld > 0 && votes+withheld >= n && reaches(r.params, slowMean(atWorst, n), r.params.Lines)
		if verdicts >= n && strong < n && (verdicts-strong < k-n+1 || suspected) {
			view.Contested = append(view.Contested, line)
		}
		if fraction(k-verdicts, uint64(k)).Cmp(fraction(1, 3)) >= 0 {
			view.Degraded++
		}
		if strong < n && strong+missing >= n {
			view.Undecided = append(view.Undecided, line)
		}
	}
	return view
}

// slowSafe checks the condition on an alert set for every j. values ascend.
func slowSafe(params Params, values []E) bool {
	size := len(values)
	if !reaches(params, values[0], params.Lines) || !reaches(params, values[0], size*int(params.Discount)) {
		return false
	}
	slack, rest := fraction(params.Slack, WholeSlack), fraction(WholeSlack-params.Slack, WholeSlack)
	sum := new(big.Rat)
	for j := 1; j <= size; j++ {
		sum.Add(sum, fraction(values[j-1], uint64(One)))
		cover := times(rest, times(sum, fraction(1, uint64(params.Lines-size+j))))
		cover = times(fraction(params.AlphaPPB, billion), cover.Add(cover, slack))
		if cover.Cmp(fraction(j, uint64(size))) < 0 {
			return false
		}
	}
	return true
}

func slowRank(params Params, candidates []Candidate) []Candidate {
	sorted := slices.SortedFunc(slices.Values(candidates), func(a, b Candidate) int { return cmp.Compare(a.E, b.E) })
	values := make([]E, len(sorted))
	for i, c := range sorted {
		values[i] = eightBits(c.E)
	}
	for i := range values {
		if (i == 0 || values[i-1] != values[i]) && slowSafe(params, values[i:]) {
			return slices.SortedFunc(slices.Values(sorted[i:]), func(a, b Candidate) int { return cmp.Compare(a.Line, b.Line) })
		}
	}
	return nil
}
