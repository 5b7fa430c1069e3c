// Package liar holds the simulator's dishonest collectors: which collectors
// are taken over, and what they then say, to whom and when.
package liar

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// An Attack is a way to lie.
type Attack string

// The attacks.
const (
	// None tells the truth.
	None Attack = "none"
	// Flood reports p=0 for every line.
	Flood Attack = "flood"
	// Hide reports p=1 for every line.
	Hide Attack = "hide"
	// Withhold never reports.
	Withhold Attack = "withhold"
	// Invert reports p=0 for normal lines and p=1 for faulty ones.
	Invert Attack = "invert"
	// Late floods just before or just after the cutoff.
	Late Attack = "late"
	// TwoFaced floods one aggregator and hides everything from the others.
	TwoFaced Attack = "two-faced"
	// Creep is honest, except that all liars put the same few lines just
	// under the cut, window after window.
	Creep Attack = "creep"
	// Sleeper is honest, except that all liars invert together for 5 windows in 25.
	Sleeper Attack = "sleeper"
	// Fickle floods at once in every other window and is silent in the rest, so
	// that the aggregators keep expecting it.
	Fickle Attack = "fickle"
	// AllKnowing inverts, but backs as many faults as makes the FDP largest.
	AllKnowing Attack = "all-knowing"
	// SwitchOff calls every line off.
	SwitchOff Attack = "switch-off"
	// Mixed gives each liar one of the attacks from Flood to Sleeper.
	Mixed Attack = "mixed"
)

// Attacks lists the attacks on the decision. Delays lists the others.
func Attacks() []Attack {
	return append(mixture(), Fickle, AllKnowing, SwitchOff, Mixed, None)
}

func mixture() []Attack {
	return []Attack{Flood, Hide, Withhold, Invert, Late, TwoFaced, Creep, Sleeper}
}

// ParseAttack returns the attack with a name.
func ParseAttack(name string) (Attack, error) {
	if all := append(Attacks(), Delays()...); !slices.Contains(all, Attack(name)) {
		return "", fmt.Errorf("unknown attack %q: choose from %v", name, all)
	}
	return Attack(name), nil
}

const (
	zero       = ^fdr.P(0) // p=0
	creepShare = 0.02
	lateSpread = 400 * time.Millisecond
)

// A Move is what one collector does in one window.
type Move struct {
	// Report is nil if the collector stays silent.
	Report *fdr.Report
	// Other, if set, goes to every aggregator but the collector's first.
	Other *fdr.Report
	// Ranks, if set, are the only aggregators that get the report, one copy for each entry. 0 is the collector's first.
	Ranks []int
	// Delay is how long after the window's close the collector sends.
	Delay time.Duration
}

// A Gang is the plan that all liars share.
type Gang struct {
	Attack Attack
	Seed   uint64
	// Cutoff is how long after a close the aggregators stop waiting.
	Cutoff time.Duration
	// Oracle is needed only by AllKnowing.
	Oracle *Oracle

	roles map[uint32]Attack
	ranks map[uint32]int
}

// Cast returns the gang with the roles of Mixed dealt evenly among liars, so
// that even a few of them flood, hide and withhold. Otherwise each draws its own.
func (g Gang) Cast(liars Set) Gang {
	roles := mixture()
	g.roles = map[uint32]Attack{}
	for id, lies := range liars {
		if lies {
			g.roles[uint32(id)] = roles[len(g.roles)%len(roles)]
		}
	}
	return g
}

// Role returns the attack that one liar makes, which is never Mixed.
func (g Gang) Role(collector uint32) Attack {
	if g.Attack != Mixed {
		return g.Attack
	}
	if role, ok := g.roles[collector]; ok {
		return role
	}
	roles := mixture()
	return roles[g.key("role").At(uint64(collector)).Below(len(roles))]
}

// Play returns a liar's move in a window of its committee.
func (g Gang) Play(c *world.Committee, collector uint32) Move {
	window := c.Window.Number
	switch g.Role(collector) {
	case Flood:
		return Move{Report: FloodAll(c)}
	case Hide:
		return Move{Report: &fdr.Report{}}
	case Withhold:
		return Move{}
	case Invert:
		return Move{Report: floodExcept(c, c.Faulty)}
	case Late:
		offset := g.key("late").At(uint64(window)).At(uint64(collector)).Uniform() - 0.5
		return Move{Report: FloodAll(c), Delay: g.Cutoff + time.Duration(offset*float64(lateSpread))}
	case TwoFaced:
		return Move{Report: FloodAll(c), Other: &fdr.Report{}}
	case Creep:
		return Move{Report: g.creep(c, collector)}
	case Sleeper:
		if awake(window) {
			return Move{Report: floodExcept(c, c.Faulty)}
		}
	case Fickle:
		if (window+int64(collector))%2 == 0 {
			return Move{}
		}
		return Move{Report: FloodAll(c)}
	case AllKnowing:
		return Move{Report: floodExcept(c, g.Oracle.Hidden(c))}
	case SwitchOff:
		all := FloodAll(c).Lines
		return Move{Report: &fdr.Report{NoData: all, Off: all}}
	case None:
	default:
		return g.delay(c, collector)
	}
	return Move{Report: c.Honest(collector)}
}

// awake reports whether sleepers lie in a window.
func awake(window int64) bool { return window%25 >= 20 }

func (g Gang) key(label string) chance.Key { return chance.Key(g.Seed).Named(label) }

// FloodAll reports p=0 for every line.
func FloodAll(c *world.Committee) *fdr.Report { return floodExcept(c, nil) }

// floodExcept reports p=1 at the hidden positions, which ascend, and p=0 elsewhere.
func floodExcept(c *world.Committee, hidden []uint32) *fdr.Report {
	lines := make([]uint32, 0, len(c.Lines)-len(hidden))
	for position := range uint32(len(c.Lines)) {
		if len(hidden) > 0 && hidden[0] == position {
			hidden = hidden[1:]
		} else {
			lines = append(lines, position)
		}
	}
	return &fdr.Report{Lines: lines, P: slices.Repeat([]fdr.P{zero}, len(lines))}
}

func (g Gang) creep(c *world.Committee, collector uint32) *fdr.Report {
	report := c.Honest(collector)
	if len(c.Lines) == 0 {
		return report
	}
	report.Lines = slices.Clone(report.Lines) // They may be shared.
	for target := range g.key("creep").At(uint64(c.Lines[0])).Sample(len(c.Lines), creepShare) {
		_, off := slices.BinarySearch(c.Off, uint32(target))
		if at, listed := slices.BinarySearch(report.Lines, uint32(target)); !listed && !off {
			report.Lines = slices.Insert(report.Lines, at, uint32(target))
			report.P = slices.Insert(report.P, at, c.Window.Cut()+1)
		}
	}
	return report
}
