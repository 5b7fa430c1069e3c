package access

import (
	"math"
	"math/rand/v2"
	"time"
)

// Optics says how the light of healthy lines moves. Sizes are standard deviations, in dB.
type Optics struct {
	// Noise is each reading's own. The rest are drifts, of one line, of a port and of an OLT.
	Noise, Line, Port, Node float64
	// Step is what readings are rounded to.
	Step float64
}

// A drift wanders with a memory of two hours, and follows the day by up to twice as much.
type drift struct{ size, daily, wander float64 }

func newDrift(size float64, random *rand.Rand) drift {
	return drift{size, 2 * size * random.Float64(), size * random.NormFloat64()}
}

// Light is that of one OLT's lines.
type Light struct {
	Optics
	random       *rand.Rand
	node         drift
	ports, lines []drift
	usual        []float64
	at           time.Duration
	kept, fresh  float64 // the parts of a wander that the last step of time kept, and drew anew
	sun          float64
}

// NewLight draws an OLT, whose lines have from -24 to -17 dBm.
func NewLight(ports, perPort int, optics Optics, seed uint64) *Light {
	random := rand.New(rand.NewPCG(seed, 1490))
	l := &Light{Optics: optics, random: random, node: newDrift(optics.Node, random)}
	for range ports {
		l.ports = append(l.ports, newDrift(optics.Port, random))
		for range perPort {
			l.lines, l.usual = append(l.lines, newDrift(optics.Line, random)), append(l.usual, -24+7*random.Float64())
		}
	}
	return l
}

// Pass moves the OLT and its ports on to some time.
func (l *Light) Pass(at time.Duration) {
	l.setStep(at - l.at)
	l.at, l.sun = at, math.Sin(2*math.Pi*at.Hours()/24)
	l.move(&l.node)
	for i := range l.ports {
		l.move(&l.ports[i])
	}
}

func (l *Light) setStep(step time.Duration) {
	l.kept = math.Exp(-step.Hours() / 2)
	l.fresh = math.Sqrt(1 - l.kept*l.kept)
}

func (l *Light) move(d *drift) { d.wander = l.kept*d.wander + l.fresh*d.size*l.random.NormFloat64() }

// Poll visits some lines' readings. Each was last polled so long ago, and has lost so many dB to a fault.
func (l *Light) Poll(lines []int, since time.Duration, lost func(line int) float64, visit func(line int, dBm float64)) {
	l.setStep(since)
	perPort := len(l.lines) / len(l.ports)
	for _, line := range lines {
		l.move(&l.lines[line])
		dBm := l.usual[line] - lost(line) + l.Noise*l.random.NormFloat64()
		for _, d := range [...]*drift{&l.node, &l.ports[line/perPort], &l.lines[line]} {
			dBm += d.wander + d.daily*l.sun
		}
		visit(line, l.Step*math.Round(dBm/l.Step))
	}
}
