package fdr

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
)

// Report is what one collector says about one window. Lines and NoData hold
// positions in its committee's list of lines; they are ascending and disjoint.
// A line in neither list was tested, and its p-value was above the cut.
type Report struct {
	Lines  []uint32
	P      []P // P[i] belongs to Lines[i]; entries above the cut are ignored
	NoData []uint32
	// Off has those of NoData whose equipment says that it is switched off. Unless most say so, that is only a missing verdict.
	Off []uint32
	// Places ascend by key. A place that is not listed has a p-value above the cut, or none.
	Places []PlaceP
}

// View is what one committee's reports say. Each list ascends by position.
type View struct {
	// Candidates are the lines that could alert: e is at least 1/alpha.
	Candidates []Candidate
	// Blind lines have fewer verdicts than an alert needs.
	Blind []uint32
	// Degraded counts the lines that lack a third or more of their verdicts,
	// blind ones included.
	Degraded int
	// Undecided lines have too few strong reports for a clear fault, and would have enough with the awaited ones.
	Undecided []uint32
	// Possible lines can be no clear faults, but could be candidates with the awaited reports. Each has the most that its e-value can become.
	// In a storm, those are left out that alert as they are, whatever other committees say.
	Possible []Candidate
	// Contested lines are not blind, but the members without a verdict could have made them clear faults, or those with no data could have made them candidates.
	// They must not pass for healthy. Liars alone cannot contest a line, since they are a minority.
	Contested []uint32
	// BarelyContested are those of them that Degraded does not count.
	BarelyContested []uint32
	// Unsure says that a set could name some line blind or undecided, only for want of the awaited reports.
	// A storm's undecided lines mostly alert as they are, and those do not count.
	Unsure bool
	// Off lines are called so by a majority. They are on no other list, and Degraded does not count them.
	Off []uint32
	// Places are the places that could alert, ascending by key.
	Places []PlaceCandidate
}

// workspace has a merge's tables, which are reused. The first four have an entry for each line.
type workspace struct {
	votes, strong, noData, off []uint16
	backed, rowOf              []uint32
	doubted, unsure            []uint32
	cells, nothing             []P
	sums                       []E
	// merged has the e-value of each backed line, in the memory of sums.
	merged   []E
	possible []Candidate
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func zeroed[T any](buffer []T, size int) []T {
	buffer = slices.Grow(buffer[:0], size)[:size]
	clear(buffer)
	return buffer
}

// Merge merges the reports of one committee that has so many lines. There is
// one report for each of the k seats, nil if it is missing. The caller has
// checked that each is well formed, and that its positions are under lines.
func (r *Rule) Merge(lines int, reports []*Report) View { return r.MergeAwaiting(lines, reports, 0) }

// MergeAwaiting is Merge while so many of the missing reports may still come.
func (r *Rule) MergeAwaiting(lines int, reports []*Report, awaited int) View {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	missing := r.count(w, lines, reports)
	view := View{Places: r.mergePlaces(reports)}
	w.backed, w.doubted = w.backed[:0], w.doubted[:0]
	k, need, fewest := r.params.PerLine, r.need, max(1, r.need-awaited)
	for line, votes := range w.votes {
		if int(w.off[line]) >= need {
			view.Off = append(view.Off, uint32(line))
			continue
		}
		noData, strong := int(w.noData[line]), int(w.strong[line])
		if int(votes) >= fewest || votes > 0 && int(votes)+noData >= need {
			w.backed = append(w.backed, uint32(line))
		}
		absent := missing + noData
		if 3*absent >= k {
			view.Degraded++
		}
		if k-absent < need {
			view.Blind = append(view.Blind, uint32(line))
		}
		if strong < need && (strong+absent >= need || noData > 0 && int(votes)+noData >= need) {
			w.doubted = append(w.doubted, uint32(line))
		}
	}
	if len(w.backed) > 0 {
		view.Candidates = r.candidates(w, lines, reports)
	}
	r.contest(w, &view, missing, awaited)
	if awaited > 0 {
		selfEvident := r.selfEvident(view.Candidates)
		view.Possible, view.Unsure = r.possible(w, awaited, selfEvident), !allReach(w.unsure, view.Candidates, selfEvident)
	}
	return view
}

// contest finds which of the doubted lines the members without a verdict could have made alert.
func (r *Rule) contest(w *workspace, view *View, missing, awaited int) {
	k, need := r.params.PerLine, r.need
	w.unsure = w.unsure[:0]
	for _, line := range w.doubted {
		absent, strong := missing+int(w.noData[line]), int(w.strong[line])
		suspected := r.suspected(w, line)
		if strong+absent < need && !suspected {
			continue
		}
		curable, undecided := strong+absent-awaited < need && !suspected, strong+awaited >= need
		if curable || undecided {
			w.unsure = append(w.unsure, line)
		}
		if k-absent >= need {
			view.Contested = append(view.Contested, line)
		}
		if 3*absent < k {
			view.BarelyContested = append(view.BarelyContested, line)
		}
		if undecided {
			view.Undecided = append(view.Undecided, line)
		}
	}
}

// suspected reports whether a line would be a candidate if the members who withhold their verdicts had sent strong ones.
// No awaited report can undo that.
func (r *Rule) suspected(w *workspace, line uint32) bool {
	votes, noData := int(w.votes[line]), int(w.noData[line])
	if noData == 0 || votes+noData < r.need {
		return false
	}
	return noData >= r.need || r.mergedWith(w, int(w.rowOf[line]), noData) >= r.least
}

// mergedWith merges a row of the sorted columns again, as if so many of the members that gave it nothing had been strong.
func (r *Rule) mergedWith(w *workspace, row, strong int) E {
	rows, last := len(w.backed)+1, min(strong+r.need, r.params.PerLine)
	sum := E(strong+r.need-last) * r.Calibrate(Strong)
	for seat := strong; seat < last; seat++ {
		sum += r.Calibrate(w.cells[seat*rows+row])
	}
	return (sum / E(r.need)).rounded()
}

func (r *Rule) count(w *workspace, lines int, reports []*Report) (missing int) {
	w.votes, w.strong, w.noData = zeroed(w.votes, lines), zeroed(w.strong, lines), zeroed(w.noData, lines)
	w.off, missing = zeroed(w.off, lines), r.params.PerLine
	for _, report := range reports {
		if report == nil {
			continue
		}
		missing--
		if len(report.Lines) == lines {
			countAtLeast(w.votes, report.P, r.cut)
			countAtLeast(w.strong, report.P, Strong)
			continue
		}
		for i, line := range report.Lines {
			w.votes[line] += atLeast(report.P[i], r.cut)
			w.strong[line] += atLeast(report.P[i], Strong)
		}
		for _, line := range report.NoData {
			w.noData[line]++
		}
		for _, line := range report.Off {
			w.off[line]++
		}
	}
	return missing
}

// candidates merges the lines that a majority may back: each gets the mean of its
// Need smallest e-values. It lays the p-values out in one column for each seat,
// and sorts all lines at once with a network, which has no branch to mispredict.
func (r *Rule) candidates(w *workspace, lines int, reports []*Report) []Candidate {
	w.rowOf = zeroed(w.rowOf, lines) // Row 0 takes the entries of all other lines.
	for i, line := range w.backed {
		w.rowOf[line] = uint32(i + 1)
	}
	rows := len(w.backed) + 1
	w.cells = zeroed(w.cells, rows*r.params.PerLine)
	column := func(seat int) []P { return w.cells[seat*rows:][:rows] }
	for seat, report := range reports {
		switch own := column(seat); {
		case report == nil:
		case len(report.Lines) < lines:
			for i, line := range report.Lines {
				own[w.rowOf[line]] = report.P[i]
			}
		case len(w.backed) < lines:
			for i, line := range w.backed {
				own[i+1] = report.P[line]
			}
		default:
			copy(own[1:], report.P)
		}
	}
	for _, pair := range r.network {
		order(column(int(pair[0])), column(int(pair[1])))
	}
	w.sums = zeroed(w.sums, rows)
	w.nothing = zeroed(w.nothing, rows)
	for first := 0; first < r.need; first += 4 {
		four := [4][]P{w.nothing, w.nothing, w.nothing, w.nothing}
		for i := range min(4, r.need-first) {
			four[i] = column(first + i)
		}
		r.addCalibrated(w.sums, four)
	}
	candidates, merged, need := make([]Candidate, 0, len(w.backed)), w.sums[1:], E(r.need)
	for i, line := range w.backed {
		if E(w.votes[line]) < need {
			merged[i] = 0
			continue
		}
		merged[i] = (merged[i] / need).rounded()
		if merged[i] >= r.least {
			candidates = append(candidates, Candidate{line, merged[i]})
		}
	}
	w.merged = merged
	return candidates
}

// addCalibrated adds the e-values of some columns to each row's sum. Four at once save most of the loads and stores.
func (r *Rule) addCalibrated(sums []E, columns [4][]P) {
	rows, table := len(sums), r.table
	a, b, c, d := columns[0][:rows], columns[1][:rows], columns[2][:rows], columns[3][:rows]
	for row := range sums {
		sums[row] += table[min(a[row], Strong)] + table[min(b[row], Strong)] + table[min(c[row], Strong)] + table[min(d[row], Strong)]
	}
}

// selfEvident returns an e-value that so many of a storm's candidates reach that they are an alert set by themselves. With none, it is the greatest E.
func (r *Rule) selfEvident(candidates []Candidate) E {
	for enough := len(candidates) / 2; enough >= ManyOutliers/2; enough /= 4 {
		ample, reaching := r.Ample(enough), 0
		for _, c := range candidates {
			reaching += int((ample - 1 - c.E) >> 63) // A branch would be mispredicted.
		}
		if reaching >= enough {
			return ample
		}
	}
	return math.MaxUint64
}

// allReach reports whether each of some lines is a candidate with at least an e-value. Both lists ascend.
func allReach(lines []uint32, candidates []Candidate, least E) bool {
	for _, line := range lines {
		at, found := slices.BinarySearchFunc(candidates, line, func(c Candidate, line uint32) int { return cmp.Compare(c.Line, line) })
		if !found || candidates[at].E < least {
			return false
		}
	}
	return true
}

// possible merges the sorted columns again, as if each awaited report had come and was strong. It leaves out the candidates that reach selfEvident.
func (r *Rule) possible(w *workspace, awaited int, selfEvident E) []Candidate {
	w.possible = w.possible[:0]
	for i, line := range w.backed {
		if w.merged[i] >= selfEvident || int(w.strong[line])+awaited >= r.need || int(w.votes[line])+awaited < r.need {
			continue
		}
		if e := r.mergedWith(w, i+1, awaited); e >= r.least {
			w.possible = append(w.possible, Candidate{line, e})
		}
	}
	return append([]Candidate(nil), w.possible...)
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
