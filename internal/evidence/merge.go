package evidence

import "slices"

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
	// Degraded counts the lines that lack a third or more of their verdicts,
	// blind ones included.
	Degraded  int
	Unsettled []Unsettled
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
	for _, report := range reports {
		if report == nil {
			continue
		}
		missing--
		for i, line := range report.Lines {
			if report.P[i] >= r.params.Cut {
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

func (r *Rule) candidates(lines int, backed []uint32, reports []*Report) []Candidate {
	k := r.params.PerLine
	rowOf := make([]uint32, lines) // row 0 takes the entries of all other lines
	for i, line := range backed {
		rowOf[line] = uint32(i + 1)
	}
	rows := make([]P, (len(backed)+1)*k)
	for seat, report := range reports {
		if report == nil {
			continue
		}
		for i, line := range report.Lines {
			rows[int(rowOf[line])*k+seat] = report.P[i]
		}
	}
	least := r.Threshold(r.params.Lines)
	var candidates []Candidate
	for i, line := range backed {
		row := rows[(i+1)*k:][:k]
		slices.Sort(row)
		var sum E
		for _, p := range row[:r.need] {
			sum += r.Calibrate(p)
		}
		if e := sum / E(r.need); e >= least {
			candidates = append(candidates, Candidate{line, e})
		}
	}
	return candidates
}
