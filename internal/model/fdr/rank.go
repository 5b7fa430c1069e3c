package fdr

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Candidate is a line with its merged e-value.
type Candidate struct {
	Line uint32
	E    E
}

// Tie is a number of lines that have the same merged e-value. They alert
// together or not at all.
type Tie struct {
	E     E
	Lines uint64
}

// Rank is the global step. It returns the alerts among a window's candidates,
// in ascending order of line. The candidates may come in any order, with each
// line once at most, and are left unchanged.
func (r *Rule) Rank(candidates []Candidate) []Candidate {
	if len(candidates) == 0 {
		return nil
	}
	var counts Histogram
	for _, c := range candidates {
		counts[c.E.LogE()]++
	}
	least, size := r.Threshold(&counts)
	if size == 0 {
		return nil
	}
	return ascending(candidates, least.E(), size)
}

// Histogram counts a window's candidates by level.
type Histogram [LogEs]uint32

// Threshold returns the lowest level that alerts, and how many candidates reach it. With none, the level is LogEs.
func (r *Rule) Threshold(counts *Histogram) (least LogE, alerts int) {
	var ties []Tie
	for level := LogEs - 1; level >= 0; level-- {
		if counts[level] > 0 {
			ties = append(ties, Tie{LogE(level).E(), uint64(counts[level])})
		}
	}
	if ties = ties[:r.Admit(ties)]; len(ties) == 0 {
		return LogEs, 0
	}
	return ties[len(ties)-1].E.LogE(), int(countLines(ties))
}

// Admit is the global step on a histogram. Of ties in descending order of
// e-value, it returns how many alert: the most that form a safe set.
func (r *Rule) Admit(ties []Tie) int {
	size := countLines(ties)
	for n := len(ties); n > 0; n-- {
		if r.safe(ties[:n], size) {
			return n
		}
		size -= ties[n-1].Lines
	}
	return 0
}

// safe reports whether the R lines of ties may alert together. They may if,
// whichever j of them were false, their evidence would cover that:
//
//	j/R <= alpha (s + (1-s) sum(the j weakest e-values) / (m-R+j))
//
// where s is the slack. This is closed e-BH, with the lines outside the set
// counted as having no evidence.
func (r *Rule) safe(ties []Tie, size uint64) bool {
	lines, slack := uint64(r.params.Lines), uint64(r.params.Slack)
	if size == 0 || size > lines {
		return false
	}
	if ties[len(ties)-1].E < r.floor(size) {
		return false
	}
	// What the sum must reach is convex in j, so the end of each tie is the only
	// place to check. It grows by less than plenty a line.
	plenty := r.Plenty(int(size))
	var j, sum uint64
	for _, tie := range slices.Backward(ties) {
		if tie.E >= plenty {
			break
		}
		j += tie.Lines
		sum += tie.Lines * uint64(tie.E)
		normal := (lines - size + j) * uint64(One)
		haveHi, haveLo := bits.Mul64(uint64(r.params.AlphaPPB)*size, slack*normal+(WholeSlack-slack)*sum)
		needHi, needLo := bits.Mul64(billion*j, WholeSlack*normal)
		if haveHi < needHi || haveHi == needHi && haveLo < needLo {
			return false
		}
	}
	return true
}

// Plenty returns the e-value beyond which more changes nothing among so many alerts, or among more. So many lines that reach it are a set by themselves.
func (r *Rule) Plenty(alerts int) E { return 4 * r.threshold(uint64(alerts)) }

func countLines(ties []Tie) (lines uint64) {
	for _, tie := range ties {
		lines += tie.Lines
	}
	return lines
}

// ascending returns the size candidates that reach least, ordered by line. In a
// storm, a bitmap of the lines tells each its place far sooner than a sort.
func ascending(candidates []Candidate, least E, size int) []Candidate {
	var last uint32
	for _, c := range candidates {
		last = max(last, c.Line)
	}
	alerts := make([]Candidate, 0, size)
	if int(last/64) > 16*size {
		for _, c := range candidates {
			if c.E >= least {
				alerts = append(alerts, c)
			}
		}
		slices.SortFunc(alerts, func(a, b Candidate) int { return cmp.Compare(a.Line, b.Line) })
		return alerts
	}
	lines := lineset.NewBitmap(int(last) + 1)
	for _, c := range candidates {
		if c.E >= least {
			lines.Add(c.Line)
		}
	}
	positions := lines.Positions()
	alerts = alerts[:positions.Len()]
	for _, c := range candidates {
		if c.E >= least {
			alerts[positions.Of(c.Line)] = c
		}
	}
	return alerts
}
