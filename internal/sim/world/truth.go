package world

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/sim/chance"
)

// ClearShift is a fault so large that noise, which stays within 12.5 sigmas,
// cannot bring an honest p-value above 1e-12.
const ClearShift = 20

// Weak faults lie between these shifts. The largest are sometimes clear.
const (
	weakestShift   = 3.5
	strongestShift = 8
)

// clearShare of the episodes have ClearShift; the others are weak.
const clearShare = 0.6

// A Fault moves honest collectors' statistics for a line by about Shift sigmas: see World.Seen.
type Fault struct {
	Line  uint32
	Shift float32
	// Partial says that only some of the line's collectors see it.
	Partial bool
}

// Obvious reports whether every honest collector is sure to find a p-value under 1e-12.
func (f Fault) Obvious() bool { return f.Shift >= ClearShift && !f.Partial }

// Faults is the truth of one window, in ascending order of line.
type Faults []Fault

// Find returns a line's fault, if it has one.
func (f Faults) Find(line uint32) (Fault, bool) {
	i, ok := f.search(line)
	if !ok {
		return Fault{}, false
	}
	return f[i], true
}

func (f Faults) search(line uint32) (int, bool) {
	return slices.BinarySearchFunc(f, line, func(f Fault, line uint32) int { return cmp.Compare(f.Line, line) })
}

// An Episode is one cause: a line, a port or a node that is faulty from the
// window Start up to, but not including, the window End.
type Episode struct {
	First      uint32 // the first line
	Lines      int
	Start, End int64
	Shift      float32
}

// Episodes returns the causes that are active in a window, leaving out storms
// and the lines that are always broken.
func (w *World) Episodes(window int64) []Episode {
	spell := int64(w.config.Spell)
	cycle := (window - (window%spell+spell)%spell) / spell
	return slices.DeleteFunc(w.cycle(cycle), func(e Episode) bool { return window < e.Start || window >= e.End })
}

// cycle draws all the episodes of a cycle.
func (w *World) cycle(cycle int64) []Episode {
	spell := w.config.Spell
	busy := spell - spell/10
	brief := w.config.Brief
	meanLength := float64(brief) + float64(busy-brief)/4
	key := w.key.Named("episodes").At(uint64(cycle))
	lineWindows := w.config.Faults * float64(spell) * (0.5 + key.Uniform())

	var episodes []Episode
	for _, scope := range []struct {
		lines int
		share float64
	}{{1, 0.55}, {PortLines, 0.3}, {NodeLines, 0.15}} {
		groups := (w.config.Lines + scope.lines - 1) / scope.lines
		rate := lineWindows * scope.share / meanLength / float64(groups*scope.lines)
		for group, draw := range key.At(uint64(scope.lines)).Sample(groups, rate) {
			length := brief
			if draw.At(0).Below(2) == 0 {
				length += draw.At(1).Below(busy - brief + 1)
			}
			start := cycle*int64(spell) + int64(draw.At(2).Below(busy-length+1))
			first := group * scope.lines
			episodes = append(episodes, Episode{
				First: uint32(first), Lines: min(scope.lines, w.config.Lines-first),
				Start: start, End: start + int64(length), Shift: drawShift(draw.At(3)),
			})
		}
	}
	return episodes
}

func drawShift(key chance.Key) float32 {
	if key.At(0).Uniform() < clearShare {
		return ClearShift
	}
	return float32(weakestShift + (strongestShift-weakestShift)*key.At(1).Uniform())
}

// Faults returns the truth of a window.
func (w *World) Faults(window int64) Faults { return w.storm(window).over(w.calmFaults(window)) }

// calmFaults returns a window's faults but for its storm. Where causes overlap, the largest shift holds.
func (w *World) calmFaults(window int64) Faults {
	blackout := w.blackout(window)
	episodes := slices.Concat(w.Episodes(window), w.broken, blackout.faults)
	slices.SortFunc(episodes, func(a, b Episode) int { return cmp.Compare(a.First, b.First) })
	total := 0
	for _, episode := range episodes {
		total += episode.Lines
	}
	faults := make(Faults, 0, total)
	for _, episode := range episodes {
		// The lines already listed from episode.First on are consecutive.
		at := len(faults)
		if at > 0 && faults[at-1].Line >= episode.First {
			at -= int(faults[at-1].Line-episode.First) + 1
		}
		for i := range episode.Lines {
			if at+i == len(faults) {
				faults = append(faults, Fault{Line: episode.First + uint32(i)})
			}
			faults[at+i].Shift = max(faults[at+i].Shift, episode.Shift)
		}
	}
	faults = w.withPartial(slices.DeleteFunc(faults, func(f Fault) bool { return w.Off(f.Line) }), window)
	return slices.DeleteFunc(faults, func(f Fault) bool { return blackout.off.Has(f.Line) })
}

// Scatter returns exactly count faults of one size on lines drawn at random,
// for experiments that set the truth themselves. It ignores which lines are off.
func (w *World) Scatter(window int64, count int, shift float64) Faults {
	key := w.key.Named("scatter").At(uint64(window))
	count = min(count, w.config.Lines)
	taken := lineset.NewBitmap(w.config.Lines)
	faults := make(Faults, 0, count)
	for last := w.config.Lines - count; last < w.config.Lines; last++ { // Floyd's sampling
		line := uint32(key.At(uint64(last)).Below(last + 1))
		if taken.Has(line) {
			line = uint32(last)
		}
		taken.Add(line)
		faults = append(faults, Fault{Line: line, Shift: float32(shift)})
	}
	slices.SortFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Line, b.Line) })
	return faults
}
