package gather

import (
	"time"

	"github.com/quorvet/quorvet/internal/wire"
)

// Timeline tells what a window waited for. A moment that was not reached is zero.
type Timeline struct {
	// Half and Most are when the leader knew of half, and of Turnout, of the awaited reports.
	Half, Most time.Time
	// Ripe is when the grace ended.
	Ripe time.Time
}

// Expect takes one shard's masks of the seats that are usually punctual.
func (t *Tally) Expect(punctual []uint64) {
	for c, seats := range punctual {
		t.committees[c].punctual |= seats
	}
}

// expected returns the seats that the grace is kept for.
func (c *committee) expected() uint64 { return c.punctual & c.awaited }

// turnout sums up the reports that have reached some shard.
type turnout struct {
	awaited, arrived int
	// expected counts the punctual seats, and lacking those of them that have not arrived.
	expected, lacking int
	// thin says that some committee lacks more than a few.
	thin bool
}

func (t *Tally) turnout() (all turnout) {
	for i := range t.committees {
		c := &t.committees[i]
		_, union := t.holdings(i)
		union |= c.merged()
		lacking := count(c.expected() &^ union)
		all.awaited, all.arrived = all.awaited+count(c.awaited), all.arrived+count(union&c.awaited)
		all.expected, all.lacking = all.expected+count(c.expected()), all.lacking+lacking
		if lacking > t.term.Rule.PerLine/fewInCommittee || count(union) < t.term.Merger.Need() && !t.complete(i) {
			all.thin = true
		}
	}
	return all
}

// ripen ends the grace if it is time to.
func (t *Tally) ripen(now time.Time) {
	if t.ripe {
		return
	}
	all := t.turnout()
	most := func(n int) bool { return n > 0 && float64(n) >= Turnout*float64(all.awaited) }
	t.habitual = most(all.expected)
	// A leader that starts late need not dwell on the one that failed, since every committee has another owner.
	informed := len(t.unheard) == 0 || len(t.unheard) < wire.Owners && !now.Before(t.limits.Due)
	switch {
	case t.habitual && informed && !all.thin && all.lacking <= all.expected/fewOverall:
		t.ripe = true
	case !now.Before(t.limits.Grace):
		t.ripe = most(all.arrived) || !now.Before(t.limits.Patience)
	}
	t.ripe = t.ripe || !now.Before(t.limits.Cutoff)

	mark := func(moment *time.Time, reached bool) {
		if reached && moment.IsZero() {
			*moment = now
		}
	}
	mark(&t.timeline.Half, 2*all.arrived >= all.awaited)
	mark(&t.timeline.Most, most(all.arrived))
	mark(&t.timeline.Ripe, t.ripe)
}
