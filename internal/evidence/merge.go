package evidence

import "math/bits"

// Report is what one collector says about one window. Lines and NoData hold
// positions in its committee's list of lines; they are ascending and disjoint.
// A line in neither list was tested, and its p-value was above the cut.
type Report struct {
	Lines  []uint32
	P      []P // P[i] belongs to Lines[i]; entries above the cut are ignored
	NoData []uint32
}

// Unsettled is a line with some strong reports, too few for a majority, which
// the missing reports could still turn into a clear fault.
type Unsettled struct {
	Line   uint32
	Strong int
}

// View is what one committee's reports say. Each list ascends by position.
type View struct {
	// Candidates are the lines that could alert: e is at least 1/alpha.
	Candidates []Candidate
	// Blind lines have fewer verdicts than an alert needs.
	Blind []uint32
	// BlindVerdicts is the most verdicts that a blind line has.
	BlindVerdicts int
	// Degraded counts the lines that lack a third or more of their verdicts,
	// blind ones included.
	Degraded  int
	Unsettled []Unsettled
	// Contested lines are not blind, but the members without a verdict could have made them clear faults.
	Contested []uint32
}

// tally counts what the reports say about one line.
type tally struct{ votes, strong, noData uint8 }

// Merge merges the reports of one committee that has so many lines. There is
// one report for each of the k seats, nil if it is missing. The caller has
// checked that each is well formed, and that its positions are under lines.
func (r *Rule) Merge(lines int, reports []*Report) View {
	tallies, missing := r.count(lines, reports)
	var view View
	var backed []uint32
	for line, t := range tallies {
		absent := missing + int(t.noData)
		if r.params.PerLine-absent < r.need {
			view.Blind = append(view.Blind, uint32(line))
			view.BlindVerdicts = max(view.BlindVerdicts, r.params.PerLine-absent)
		} else if strong := int(t.strong); strong < r.need && strong+absent >= r.need {
			view.Contested = append(view.Contested, uint32(line))
		}
		if 3*absent >= r.params.PerLine {
			view.Degraded++
		}
		if strong := int(t.strong); strong > 0 && strong < r.need && strong+missing >= r.need {
			view.Unsettled = append(view.Unsettled, Unsettled{uint32(line), strong})
		}
		if int(t.votes) >= r.need {
			backed = append(backed, uint32(line))
		}
	}
	if len(backed) > 0 {
		view.Candidates = r.candidates(lines, backed, reports)
	}
	return view
}

func (r *Rule) count(lines int, reports []*Report) (tallies []tally, missing int) {
	tallies, missing = make([]tally, lines), r.params.PerLine
	cut := r.cut
	for _, report := range reports {
		if report == nil {
			continue
		}
		missing--
		for i, line := range report.Lines {
			if report.P[i] >= cut {
				tallies[line].votes++
			}
			if report.P[i] >= Strong {
				tallies[line].strong++
			}
		}
		for _, line := range report.NoData {
			tallies[line].noData++
		}
	}
	return tallies, missing
}

// candidates merges the lines that a majority backs: each gets the mean of its
// Need smallest e-values. It lays the p-values out in one column for each seat,
// and sorts all lines at once with a network, which has no branch to mispredict.
func (r *Rule) candidates(lines int, backed []uint32, reports []*Report) []Candidate {
	rowOf := make([]uint32, lines) // Row 0 takes the entries of all other lines.
	for i, line := range backed {
		rowOf[line] = uint32(i + 1)
	}
	rows := len(backed) + 1
	cells := make([]P, rows*r.params.PerLine)
	column := func(seat int) []P { return cells[seat*rows:][:rows] }
	for seat, report := range reports {
		if report == nil {
			continue
		}
		own := column(seat)
		for i, line := range report.Lines {
			own[rowOf[line]] = report.P[i]
		}
	}
	for _, pair := range r.network {
		order(column(int(pair[0])), column(int(pair[1])))
	}
	sums := make([]E, rows)
	for seat := range r.need {
		for row, p := range column(seat) {
			sums[row] += r.Calibrate(p)
		}
	}
	candidates := make([]Candidate, 0, len(backed))
	for i, line := range backed {
		if e := (sums[i+1] / E(r.need)).rounded(); e >= r.least {
			candidates = append(candidates, Candidate{line, e})
		}
	}
	return candidates
}

// order leaves the weaker of each row's two p-values in weak.
func order(weak, strong []P) {
	strong = strong[:len(weak)]
	for i, a := range weak {
		gap := int32(a) - int32(strong[i])
		excess := P(gap &^ (gap >> 31))
		weak[i] -= excess
		strong[i] += excess
	}
}

// sortingNetwork lists the exchanges of Batcher's merge-exchange sort of k items.
func sortingNetwork(k int) [][2]uint8 {
	var pairs [][2]uint8
	top := 1 << bits.Len(uint(k-1)) >> 1
	for p := top; p > 0; p >>= 1 {
		for q, match, gap := top, 0, p; gap > 0; q, match, gap = q>>1, p, q-p {
			for i := range k - gap {
				if i&p == match {
					pairs = append(pairs, [2]uint8{uint8(i), uint8(i + gap)})
				}
			}
		}
	}
	return pairs
}
