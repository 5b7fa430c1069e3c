package detect

import "math"

// The scores of a window. For a sparse series, the first four are of its last few windows.
const (
	sustained = iota // the level that most values reached
	half             // that half of them in a row reached
	third            // that about a third of them in a row reached
	pair             // that two in a row reached
	peak             // the worst value
	scoreKinds

	// single is a sparse series' worst value. Its peak is the level that the window sustained.
	single = half
)

// A lesson is what one window can teach a pool.
type lesson struct {
	Scores [scoreKinds]float32
	Floor  roughScore // that every value reached; 0 if too many were missing
	Valid  bool
	Odd    bool // the pool should not have seen such a window yet
}

// A roughScore is the top half of a positive score's bits, which is finer than a bin and saves memory.
type roughScore uint16

func roughly(z float32) roughScore { return roughScore(math.Float32bits(max(z, 0.125)) >> 16) }

func (r roughScore) score() float32 { return math.Float32frombits(uint32(r) << 16) }

func (l lesson) times(factor float32) lesson {
	for i := range l.Scores {
		l.Scores[i] *= factor
	}
	if l.Floor != 0 {
		l.Floor = roughly(l.Floor.score() * factor)
	}
	return l
}

// own returns the score of the window by itself.
func (l *lesson) own(s *series) float32 {
	if s.sparse() {
		return l.Scores[peak]
	}
	return l.Scores[sustained]
}
