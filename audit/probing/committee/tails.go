package committee

import (
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/probe"
)

// Tails counts how often honest members' probes give strong evidence. On healthy lines, odds of x should come in about one probe of x, at most.
// The test tells only of odds that no run could wait for, so this looks at its count instead.
type Tails struct {
	// Trusting has it ignore when tips came, as the test must not.
	Trusting bool

	Probes int
	// Past has, at n, how many probes were followed by odds of 10 to the power of n or more.
	Past [13]int

	counts map[seatLine]*tailCount
}

type seatLine struct {
	seat int
	line string
}

type tailCount struct {
	detect.Losses
	lostAt time.Time
}

// Add is a [Config.OnProbe].
func (t *Tails) Add(seat int, r probe.Result) {
	if t.counts == nil {
		t.counts = map[seatLine]*tailCount{}
	}
	c := t.counts[seatLine{seat, r.Line}]
	if c == nil {
		c = new(tailCount)
		t.counts[seatLine{seat, r.Line}] = c
	}
	if t.Trusting {
		r.Pace.Since = r.Time.Sub(c.lostAt)
	}
	if c.lostAt = (time.Time{}); r.Lost {
		c.lostAt = r.Time
	}
	c.Add(r.Lost, r.Pace, detect.ProbingOf(detect.Config{}))
	t.Probes++
	for power := 0; r.Lost && power < len(t.Past) && c.Evidence() >= float64(power)*math.Ln10; power++ {
		t.Past[power]++
	}
}
