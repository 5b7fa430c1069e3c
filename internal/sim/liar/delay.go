package liar

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// The attacks that try to slow the cluster. All but Strong, Linger and Repeat report p=1 for every line.
const (
	// Early reports before the close, so that the liars are the first to be counted.
	Early Attack = "early"
	// Tardy reports half a second before the cutoff.
	Tardy Attack = "tardy"
	// Turns is prompt in one window of three, so that it stays expected, and tardy in the others.
	Turns Attack = "turns"
	// Strong floods at once, except that the first liar of each committee is tardy.
	Strong Attack = "strong"
	// Split reaches one aggregator only, a different one for each liar of a committee.
	Split Attack = "split"
	// Trickle is Split, with the liars of a committee 0.45 s apart.
	Trickle Attack = "trickle"
	// Linger floods from 0.05 to 0.35 s after the close, evenly on a log scale, so that the reports never seem to stop.
	Linger Attack = "linger"
	// Repeat floods each aggregator four times.
	Repeat Attack = "repeat"

	// These are Early, and also make as many requests of every aggregator as
	// their limits allow, just before the close. The fleet makes the requests.

	// JSON repeats a valid 8 KB report, and BigJSON one of 75 KB.
	JSON    Attack = "json"
	BigJSON Attack = "bigjson"
	// JSONBurst is JSON, saved up for every fourth window.
	JSONBurst Attack = "json-burst"
	// Fetch asks for its assignment.
	Fetch Attack = "fetch"
	// Connect makes new connections.
	Connect Attack = "connect"
)

// Delays lists the attacks that try to slow the cluster.
func Delays() []Attack {
	return []Attack{Early, Tardy, Turns, Strong, Split, Trickle, Linger, Repeat, JSON, JSONBurst, BigJSON, Fetch, Connect}
}

// Ranked returns the gang with the liars of each committee numbered from 0.
func (g Gang) Ranked(liars Set, committees [][]uint32) Gang {
	g.ranks = map[uint32]int{}
	for _, members := range committees {
		for rank, id := range slices.DeleteFunc(slices.Clone(members), func(id uint32) bool { return !liars.Has(id) }) {
			g.ranks[id] = rank
		}
	}
	return g
}

// delay returns a liar's move in one of Delays.
func (g Gang) delay(c *world.Committee, collector uint32) Move {
	move, rank, tardy := Move{Report: &fdr.Report{}}, g.ranks[collector], g.Cutoff-500*time.Millisecond
	switch g.Attack {
	case Tardy:
		move.Delay = tardy
	case Turns:
		if len(c.Lines) > 0 && (c.Window.Number+int64(c.Lines[0]))%3 != 0 {
			move.Delay = tardy
		}
	case Strong:
		if move.Report = FloodAll(c); rank == 0 {
			move.Delay = tardy
		}
	case Split:
		move.Ranks = []int{rank % wire.Owners}
	case Trickle:
		move.Ranks, move.Delay = []int{rank % wire.Owners}, time.Duration(rank+1)*450*time.Millisecond
	case Linger:
		turn := g.key("linger").At(uint64(c.Window.Number)).At(uint64(collector)).Uniform()
		move.Report, move.Delay = FloodAll(c), time.Duration(float64(50*time.Millisecond)*math.Pow(7, turn))
	case Repeat:
		move.Report = FloodAll(c)
		for turn := range 4 * wire.Owners {
			move.Ranks = append(move.Ranks, turn%wire.Owners)
		}
	default:
		move.Delay = -time.Second
	}
	return move
}
