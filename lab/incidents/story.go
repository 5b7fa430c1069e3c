package main

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/world"
)

const (
	windowsPerDay = 8640
	brokenShare   = 0.003
	offShare      = 0.02
	offWindows    = 2880 // a modem is switched off for eight hours at a time
	calm          = 60   // windows before the first cause
)

// cause is one true incident. A Shift of 0 is a cut that stops the samples.
type cause struct{ world.Episode }

func (c cause) active(window int64) bool { return c.Start <= window && window < c.End }
func (c cause) holds(line uint32) bool   { return line >= c.First && line < c.First+uint32(c.Lines) }
func (c cause) cut() bool                { return c.Shift == 0 }

// story is the truth of a day.
type story struct {
	key    chance.Key
	lines  int
	broken world.Faults // two thirds are clear, and the rest come and go
	causes []cause
}

func newStory(seed uint64, lines, windows, causesPerDay int) *story {
	s := &story{key: chance.Key(seed).Named("story"), lines: lines}
	for line, key := range s.key.Named("broken").Sample(lines, brokenShare) {
		shift := float32(world.ClearShift)
		if key.At(0).Below(3) == 0 {
			shift = float32(4 + 4*key.At(1).Uniform())
		}
		s.broken = append(s.broken, world.Fault{Line: uint32(line), Shift: shift})
	}
	for n := range causesPerDay * windows / windowsPerDay {
		s.causes = append(s.causes, s.draw(s.key.Named("cause").At(uint64(n)), windows))
	}
	return s
}

// draw makes a cause that lasts from 3 to 60 minutes: a line half of the time,
// else a port or a node.
func (s *story) draw(key chance.Key, windows int) cause {
	size := []int{1, 1, 1, 1, 1, world.PortLines, world.PortLines, world.PortLines, world.PortLines, world.NodeLines}[key.At(0).Below(10)]
	c := cause{world.Episode{
		First: uint32(key.At(1).Below(s.lines/size) * size), Lines: size,
		Start: int64(calm + key.At(2).Below(windows-2*calm)), Shift: world.ClearShift,
	}}
	c.End = c.Start + int64(18+key.At(3).Below(343))
	switch kind := key.At(4).Below(10); {
	case kind < 3:
		c.Shift = float32(4.5 + 2.5*key.At(5).Uniform())
	case kind < 6 && size > 1:
		c.Shift = 0
	}
	return c
}

func (s *story) faults(window int64) world.Faults {
	faults := slices.Clone(s.broken)
	for _, c := range s.causes {
		if c.active(window) && !c.cut() {
			for i := range uint32(c.Lines) {
				faults = append(faults, world.Fault{Line: c.First + i, Shift: c.Shift})
			}
		}
	}
	slices.SortFunc(faults, func(a, b world.Fault) int { return cmp.Or(cmp.Compare(a.Line, b.Line), cmp.Compare(b.Shift, a.Shift)) })
	return slices.CompactFunc(faults, func(a, b world.Fault) bool { return a.Line == b.Line })
}

// dark returns the lines without samples: those that are cut, and the modems
// that are off. Each window, one in offWindows of the modems is drawn anew.
func (s *story) dark(window int64) (lines []uint32) {
	for phase := range offWindows {
		key := s.key.Named("off").At(uint64(phase)).At(uint64(window+int64(phase)) / offWindows)
		for n := range key.Sample(s.lines/offWindows, offShare) {
			lines = append(lines, uint32(n*offWindows+(phase+n*1009)%offWindows))
		}
	}
	for _, c := range s.causes {
		if c.active(window) && c.cut() {
			for i := range uint32(c.Lines) {
				lines = append(lines, c.First+i)
			}
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}
