package probe

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/places"
)

// An operator's acceptance of most of a pool's lines is one of the pool. As with a line, its silence then says nothing until it
// has answered again, and its loss is normal until it is repaired. The accepted loss is kept with each line, so it outlasts a new name for their port.

// A member that was down as an acceptance was given has not found the loss yet, so the acceptance waits for that.
const (
	// hearsWithin is how soon after its start it hears of one. If it has watched the pool for longer, a loss that it finds later is new.
	hearsWithin = 15 * time.Second
	// findsLossWithin allows for slight loss on modems whose limits are not stated.
	findsLossWithin = 15 * time.Minute
	// Evidence of measuredAt has had pings enough to measure the loss, and is not yet reported.
	measuredAt = 1e8
)

// settleAcceptance finds what is accepted of a pool whose lines have just been set.
func (p *Prober) settleAcceptance(pl *pool) {
	accepted, losses := 0, make([]float64, len(pl.lines))
	for i, l := range pl.lines {
		if l.pooled.justAccepted {
			accepted++
		}
		losses[i] = l.pooled.acceptedLoss
	}
	slices.Sort(losses)
	if ofMost := losses[(len(losses)-1)/2]; ofMost != pl.accepted.Loss {
		pl.accepted = places.Accepted{Loss: ofMost}
	}
	if 2*accepted > len(pl.lines) {
		p.accept(pl)
	}
}

// accept ends the findings that stand against a pool.
func (p *Prober) accept(pl *pool) {
	dead, lossy := pl.silence.P(p.now) <= notableAt, pl.scatter.E(p.now) >= 1/notableAt
	pl.awaited = !dead && !lossy && p.now-pl.madeAt <= hearsWithin
	if dead {
		for _, l := range pl.lines {
			l.pooled.hasAnswered = false
		}
		pl.endSilence(p.now)
	}
	if lossy {
		p.acceptLoss(pl, pl.scatter.Loss())
	}
}

// acceptAwaited takes a loss that a member finds soon after its start for the one that was accepted.
func (p *Prober) acceptAwaited(pl *pool) {
	if pl.awaited && p.now-pl.madeAt < findsLossWithin && pl.scatter.E(p.now) >= measuredAt {
		pl.awaited = false
		p.acceptLoss(pl, pl.scatter.Loss())
	}
}

// acceptLoss sets the share of its pings that a pool may lose, or with 0 takes that back.
func (p *Prober) acceptLoss(pl *pool, loss float64) {
	pl.accepted, pl.hunch = places.Accepted{Loss: loss}, hunch{}
	pl.scatter.Forget()
	for _, l := range pl.lines {
		l.pooled.acceptedLoss = loss
		p.Places.KeepAcceptedLoss(l.Line, loss)
	}
	findControls(p.pools)
}
