package recorder

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// Script is what the collectors find and do: a function of the seed, so that
// recorders on several machines agree without talking.
type Script struct {
	Seed uint64
	// Carrier has faults stand or last. Otherwise each window has its own, and some have storms.
	Carrier bool
	// Households has lines lose power, and collectors say so.
	Households bool
	// Ports has ports that are degraded or dead, and has collectors report on all ports.
	Ports bool
	// Dead is that of the Config.
	Dead func(window int64, line int) bool
}

// Pace is how promptly a window's reports come.
type Pace int

// The paces.
const (
	// Prompt windows get every report at their close.
	Prompt Pace = iota
	// Withheld windows get none from liars, or get it late.
	Withheld
	// Straggling windows also get one honest report of each committee late, with
	// liars answering first. Only a cluster that waits for it finds the clear faults.
	Straggling
	// Dark windows get nothing from one committee's honest members.
	Dark
	// Tardy windows get three in ten of the honest reports late, at any time until just after the cutoff.
	Tardy
	// Depleted windows get nothing from three collectors in ten, which stay connected.
	Depleted
)

const (
	// spell is how many windows in a row have one pace.
	spell = 4
	// straggle is how late a straggler is, at most: well past the grace.
	straggle = 2500 * time.Millisecond
	// darkEvery is about how many windows have one dark among them, and stormEvery one storm.
	darkEvery, stormEvery = 250, 40
)

// draw returns a number in (0, 1) that depends only on the seed and its arguments.
func (s Script) draw(what string, a, b uint64) float64 {
	source := rand.NewPCG(s.Seed^hash(what), mix(a)+b)
	source.Uint64()
	return (float64(source.Uint64()>>11) + 0.5) / (1 << 53)
}

func mix(x uint64) uint64 {
	x = (x ^ x>>31) * 0x9e3779b97f4a7c15
	return (x ^ x>>29) * 0xbf58476d1ce4e5b9
}

func hash(text string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(text))
	return h.Sum64()
}

// Pace returns a window's pace.
func (s Script) Pace(window int64) Pace {
	switch u := s.draw("pace", uint64(window/spell), 0); {
	case s.draw("dark", uint64(window), 0) < 1.0/darkEvery:
		return Dark
	case u < 0.2:
		return Withheld
	case u < 0.3:
		return Straggling
	case u < 0.35:
		return Tardy
	case s.draw("site", uint64(window/(4*spell)), 0) < 0.05:
		return Depleted
	}
	return Prompt
}

// condition is the truth about a line in a window.
type condition int

const (
	normal  condition = iota
	weak              // faulty, with p from 1e-3 to 1e-11
	plain             // a clear fault
	patchy            // normal, and about half of its collectors have no data
	partial           // faulty, but only some of its collectors see that, and always the same
	off               // normal, and none of its collectors has data
)

func (c condition) faulty() bool { return c == plain || c == weak || c == partial }

func (s Script) condition(window int64, l line) condition {
	if s.Dead != nil && s.Dead(window, int(l.number)) {
		return plain
	} else if s.Carrier {
		return s.onCarrier(window, l)
	}
	share := 0.004
	switch u := s.draw("weather", uint64(window), 0); {
	case u < 1.0/stormEvery:
		share = 0.2
	case u > 0.85: // With no fault, one false alert makes the window's FDP 1.
		share = 0
	}
	switch u := s.draw("condition", uint64(window), l.hash); {
	case u < share:
		return plain
	case u < 2*share:
		return weak
	case u < 2.5*share:
		return partial
	case u > 0.99:
		return patchy
	}
	return normal
}

// honest returns a collector's p-value, or NaN for no data. On a normal line it
// is uniform, and in every other window all collectors have the same one.
func (s Script) honest(window int64, l line, collector uint64, c condition) float64 {
	line := l.hash
	own := s.draw("own", uint64(window), mix(collector)+line)
	switch {
	case c == plain && own < 0.5:
		return 1e-12
	case c == plain, c == partial && s.draw("vantage", collector, line) < 0.6:
		return 1e-12 * own * own
	case c == weak:
		return math.Pow(10, -3-6*s.draw("size", uint64(window), line)-2*own)
	case c == off, c == patchy && s.draw("data", uint64(window), mix(collector)+line) < 0.5:
		return math.NaN()
	case window%2 == 0:
		return s.draw("shared", uint64(window), line)
	}
	return own
}

// callsOff reports whether the collectors that lack data on a line say that it is off. Most do, so that a patchy line has about a majority.
func (s Script) callsOff(window int64, l line, collector uint64) bool {
	return s.Households && l.number%4 != 0 && s.draw("gasp", uint64(window), mix(collector)+l.hash) < 0.9
}

// lie is what a liar does in one window.
type lie int

const (
	flood     lie = iota // p=0 on every line
	hide                 // p=1 on every line
	invert               // p=0 on normal lines, and p=1 on faults
	blank                // no data on any line
	twoFaced             // floods one owner, and hides from the others
	wrongHour            // also floods the windows an hour ahead and an hour ago
	lies
)

// lie is the same for all liars in half of the windows.
func (s Script) lie(window int64, collector uint64) lie {
	if s.draw("collude", uint64(window), 0) < 0.5 {
		collector = 0
	}
	return lie(s.draw("lie", uint64(window), collector) * float64(lies))
}

func (l lie) p(c condition) float64 {
	switch {
	case l == blank:
		return math.NaN()
	case l == hide, l == invert && c.faulty():
		return 1
	}
	return 0
}

// delay returns how long after the close a collector reports, unless it stays silent.
func (s Script) delay(window int64, seat seat) (_ time.Duration, sends bool) {
	u := s.draw("delay", uint64(window), hash(seat.name))
	switch pace := s.Pace(window); {
	case pace == Withheld && seat.lies:
		return 9800*time.Millisecond + time.Duration(u*float64(time.Second)), u < 0.3
	case pace == Straggling && seat.straggles:
		return time.Duration(u * float64(straggle)), true
	case pace == Tardy && u < 0.3:
		return time.Duration(u / 0.3 * float64(11*time.Second)), true
	case pace == Depleted:
		return 0, s.draw("dead", uint64(window/(4*spell)), hash(seat.name)) >= 0.3
	case pace == Dark && seat.committee == 0:
		return 0, seat.lies
	}
	return 0, true
}

// seat is a collector's part in the script.
type seat struct {
	name            string
	committee       int
	lies, straggles bool
	vantage         record.Vantage
}

// cast gives a committee's members their parts. About the given share lie, and
// in every fourth committee as many as the promises allow.
func (s Script) cast(committee int, members []string, share float64) []seat {
	most := (len(members) - 1) / 2
	liars := min(most, int(share*float64(len(members))+s.draw("liars", uint64(committee), 0)))
	if committee%4 == 1 && share > 0 {
		liars = most
	}
	seats := make([]seat, len(members))
	for i, name := range members {
		seats[i] = seat{name: name, committee: committee, lies: i < liars, straggles: i == len(members)-1}
	}
	return seats
}
