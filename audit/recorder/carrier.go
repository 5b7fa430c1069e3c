package recorder

import (
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/internal/model/topology"
)

// line is what the script knows of one. Lines that are not named line-N are all on one port.
type line struct{ hash, number uint64 }

func lineNamed(name string) line {
	number, _ := strconv.ParseUint(strings.TrimPrefix(name, "line-"), 10, 64)
	return line{hash(name), number}
}

// onCarrier is the truth on an ordinary carrier: 0.3% of lines are always faulty and 2% are off.
// Others have faults of one window, or of a few minutes. Now and then a port fails, a line at a time.
func (s Script) onCarrier(window int64, l line) condition {
	const episode = 60 // windows
	if always := s.standing(l); always != normal {
		return always
	}
	age, era := window%episode, uint64(window/episode)
	if s.Households && s.draw("night", uint64((window+int64(l.number))/(episode/3)), l.hash) < 0.03 {
		return off
	}
	if s.draw("port", era, l.number/topology.LinesPerPort) < 0.02 && age < episode/2 && int64(l.number%topology.LinesPerPort) <= age*age/4 {
		return plain
	}
	if u := s.draw("episode", era, l.hash); u < 0.003 && float64(age) < episode*s.draw("length", era, l.hash) {
		return []condition{plain, weak, partial}[int(u/0.001)]
	}
	switch u := s.draw("blip", uint64(window), l.hash); {
	case u < 0.0001:
		return plain
	case u < 0.0006:
		return weak
	case u > 0.995:
		return patchy
	}
	return normal
}

// standing returns the condition of a line that has the same in every window, or else normal.
func (s Script) standing(l line) condition {
	switch place := (l.number*617 + s.Seed) % 1000; {
	case place < 3:
		return plain
	case place < 23:
		return off
	case place < 25:
		return partial
	}
	return normal
}
