package probe

import (
	"fmt"
	"math"
	"math/big"
	"time"
)

const (
	// A committee sends a healthy line one probe in probeGap. That is under the one a second that the strictest modems answer,
	// and gives each of 21 members a turn in 26 s, so that all have noticed a dead line within 30 s.
	// That is not quite whole seconds, or a member would always come at the same moment between two answers of a busy modem.
	probeGap = 25630 * time.Millisecond / 21
	// fastest is about the shortest time between one member's probes. Closer ones would only find the same burst of loss.
	fastest = time.Second
	// A committee uses at most headroom of what a modem answers.
	headroom = 0.9
	// leastRate bounds how long a stated limit can make a turn.
	leastRate = 0.001
	// Other people's pings can cause loss on a modem that answers fewer than fewPings a second.
	// That takes a member who lies, which a committee of under fewestWithLiars is not meant to have.
	fewPings        = trainRate / 2.0
	fewestWithLiars = 3
	// The probes of up to fewSeats members, who each stop at their first answer, cannot keep any modem silent.
	fewSeats = 3
)

// A budget says when one member may probe a line.
type budget struct {
	// turn is the time between its probes of a healthy line, and pace the shortest time. A turn is a whole number of paces.
	turn, pace time.Duration
	// limited is as in [detect.Pace].
	limited bool
	// rate is the pings a second that the modem is believed to answer, or 0.
	rate float64
	// slowed says that it would go faster if the modem were known to answer more.
	slowed bool
	// eager says that it may follow a silence at full speed, though it knows nothing of the modem yet.
	eager bool
	// measured says that it goes by trains, and not by a stated limit.
	measured bool
}

// budgetFor shares among a committee the pings a second that a modem is known to answer, which may be 0.
func budgetFor(seats int, rate float64) budget {
	b := budget{turn: time.Duration(seats) * probeGap, limited: rate < fewPings && seats >= fewestWithLiars, rate: rate}
	most := int(b.turn.Round(fastest) / fastest)
	each := max(min(int(min(headroom*rate*probeGap.Seconds(), math.MaxInt16)), most), 1)
	// With a common factor, several members would probe a limited modem at the same moment.
	for each < most && new(big.Int).GCD(nil, nil, big.NewInt(int64(each)), big.NewInt(int64(seats))).Int64() > 1 {
		each--
	}
	b.pace, b.slowed = b.turn/time.Duration(each), each < most
	return b
}

// statedBudget is budgetFor where the operator gave the rate, which may be too low even for the usual turns.
func statedBudget(seats int, rate float64) budget {
	b := budgetFor(seats, rate)
	if slowest := time.Duration(float64(seats) / (headroom * max(rate, leastRate)) * float64(time.Second)); slowest > b.turn {
		b.turn, b.pace = slowest, slowest
	}
	return b
}

// Describe says what probes a line gets from a committee of so many.
func Describe(seats int) string {
	b := budgetFor(seats, trainRate)
	if seats == 1 {
		return fmt.Sprintf("With --probe, a line gets %.1f probes a second.", 1/probeGap.Seconds())
	}
	return fmt.Sprintf("With --probe, a line gets about 1 probe a second: one from each collector every %.2g s. After a loss it gets up to %.0f, within its modem's limit.",
		b.turn.Seconds(), float64(seats)/b.pace.Seconds())
}

// A clock counts from the prober's start, and never jumps. Adding offset gives the cluster's time, which members share.
type clock struct{ now, offset time.Duration }

// never is after any moment, and longAgo before any.
const (
	never   = time.Duration(math.MaxInt64 / 4)
	longAgo = -never
)

// slot returns the first moment from some time on that is so far through a period of the cluster's time.
func (c clock) slot(from, period time.Duration, through float64) time.Duration {
	wait := (time.Duration(through*float64(period)) - (from+c.offset)%period) % period
	return from + (wait+period)%period
}
