package world

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/sim/chance"
)

// In a varied storm each line has a level, and each collector's p-value lies up
// to stormSpread above it. Together they run from 1e-4 to 1e-15, evenly in the
// exponent. An evidence.P is about 1,024 times the p-value's binary exponent.
const (
	weakestStormP = 13607 // 1e-4
	stormLevels   = 27210 // eight powers of ten
	stormSpread   = 10205 // three
)

// A Storm is a window's mass fault. It can cover every line, so it costs a bit
// for each, and its p-values take no arithmetic on floats. The zero value covers none.
type Storm struct {
	lines  lineset.Bitmap
	key    chance.Key
	varied bool
}

// Stormy reports whether a window has a storm.
func (w *World) Stormy(window int64) bool {
	return w.config.StormEvery > 0 && window%int64(w.config.StormEvery) == 0
}

// outline returns a window's storm without its bitmap, and a test of whether that covers a line.
func (w *World) outline(window int64) (s Storm, covers func(line uint32) bool) {
	s = Storm{key: w.key.Named("storm").At(uint64(window)), varied: w.config.StormVaried}
	count := int(math.Round(w.config.StormShare * float64(w.config.Lines)))
	first, scatter := s.key.Below(w.config.Lines-count+1), s.key.Named("scatter")
	return s, func(line uint32) bool {
		hit := first <= int(line) && int(line) < first+count
		if w.config.StormScattered {
			hit = scatter.At(uint64(line)).Uniform() < w.config.StormShare
		}
		return hit && !w.Off(line)
	}
}

func (w *World) storm(window int64) Storm {
	if !w.Stormy(window) {
		return Storm{}
	}
	s, covers := w.outline(window)
	s.lines = lineset.NewBitmap(w.config.Lines)
	for line := range uint32(w.config.Lines) {
		if covers(line) {
			s.lines.Add(line)
		}
	}
	return s
}

// Finder returns the Find of a window's Faults, without listing a storm's. One collector needs few of them.
func (w *World) Finder(window int64) func(line uint32) (Fault, bool) {
	calm := w.calmFaults(window)
	if !w.Stormy(window) {
		return calm.Find
	}
	storm, covers := w.outline(window)
	return func(line uint32) (Fault, bool) {
		if covers(line) {
			return storm.fault(line), true
		}
		return calm.Find(line)
	}
}

func (s Storm) fault(line uint32) Fault {
	fault := Fault{Line: line, Shift: ClearShift}
	if s.varied {
		fault.Shift = weakestShift + (strongestShift-weakestShift)*float32(s.level(line)-weakestStormP)/stormLevels
	}
	return fault
}

// Has reports whether the storm covers a line.
func (s Storm) Has(line uint32) bool { return s.lines.Has(line) }

// level returns the weakest p-value that any collector finds on a line of the storm.
func (s Storm) level(line uint32) fdr.P {
	if !s.varied {
		return math.MaxUint16
	}
	return fdr.P(weakestStormP + uint64(s.key.At(uint64(line)))>>32*stormLevels>>32)
}

// seenBy returns the key of one collector's p-values, for test.
func (s Storm) seenBy(collector uint32) chance.Key {
	return s.key.Named("collectors").At(uint64(collector))
}

// test returns a collector's p-value for a line of that level.
func (s Storm) test(collector chance.Key, line uint32, level fdr.P) fdr.P {
	if !s.varied {
		return level
	}
	return level + fdr.P(uint64(collector.At(uint64(line)))>>32*stormSpread>>32)
}

// clear reports whether every one of some collectors finds a line of the storm strong.
func (s Storm) clear(line uint32, collectors []uint32) bool {
	level := s.level(line)
	return level >= fdr.Strong || level+stormSpread > fdr.Strong && !slices.ContainsFunc(collectors, func(id uint32) bool {
		return s.test(s.seenBy(id), line, level) < fdr.Strong
	})
}

// over returns the storm's faults, and those of others that are on other lines.
func (s Storm) over(others Faults) Faults {
	if s.lines == nil {
		return others
	}
	lines := s.lines.IDs()
	faults := make(Faults, 0, len(lines)+len(others))
	for _, line := range lines {
		for ; len(others) > 0 && others[0].Line <= line; others = others[1:] {
			if others[0].Line < line {
				faults = append(faults, others[0])
			}
		}
		faults = append(faults, s.fault(line))
	}
	return append(faults, others...)
}
