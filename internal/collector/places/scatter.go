package places

import (
	"math"
	"time"
)

// A wager is a loss to bet on, as a multiple of what a healthy line may lose.
//
// A shared burst that drops only some pings splits many pairs at once. So the logarithm of a bet's evidence may rise by
// only steepest for each mean length of a burst, after a first leap. A bet on slight loss forgets a burst slowly, and needs little haste.
type wager struct{ multiple, steepest float64 }

var wagers = [...]wager{{2.5, 0.15}, {7, 0.8}, {25, 0.8}}

const (
	scatterMemory = 100 * time.Second
	leap          = 5.0
	// Evidence stops this far above a clear fault. That keeps an alert steady, and lets it end soon after the repair.
	scatterSpare = 6.0
	// The evidence is dropped at these odds of a repair. Otherwise a bet on slight loss would outlast heavy loss by a minute.
	healedAt = 13
	// lossMemory is how many pairs the measure of the loss is over.
	lossMemory = 1000
)

var (
	mostScatter = math.Exp(clearEvidence+scatterSpare) * kinds * float64(len(wagers))
	mostDebt    = math.Exp(leap)
)

// Scatter is the evidence that a place's lines each lose pings on their own. It takes pairs of pings that left together
// for two of them. A burst that they share takes both, and so says nothing. The zero value has no evidence.
type Scatter struct {
	bets [len(wagers)]bet
	at   time.Duration
	// These count, with fading, since the evidence began to grow.
	lost, pings float64
	// healed is the logarithm of the odds that the latest pairs are a healthy place's, and not those of the loss that was measured.
	healed float64
}

type bet struct {
	e float64
	// debt is the factor by which it has lately risen, less what time has paid off.
	debt float64
}

// Pair takes one that left at some time, and how many of its pings were lost.
func (s *Scatter) Pair(sent time.Duration, lost int, law Law) {
	seconds, remembered := max(sent-s.at, 0).Seconds(), kept(sent-s.at, scatterMemory)
	s.at = max(sent, s.at)
	null := 2 * law.Allowed
	for i, w := range wagers {
		b, payoff := &s.bets[i], odds(w.multiple*law.Allowed, null, lost == 1)
		b.debt = max(b.debt*math.Exp(-w.steepest*seconds/law.burst()), 1)
		payoff = min(payoff, mostDebt/b.debt)
		b.e, b.debt = min(fade(b.e, remembered)*payoff, mostScatter), b.debt*payoff
	}
	if s.latest() < 1 {
		s.lost, s.pings, s.healed = 0, 0, 0
	} else if s.healed = max(s.healed-s.Likeness(lost, law), 0); s.healed > healedAt {
		s.Forget()
	}
	const weight = 1 - 1.0/lossMemory
	s.lost, s.pings = weight*s.lost+float64(lost), weight*s.pings+2
}

// odds returns what a bet on some loss pays for one pair. Its mean is at most 1 if a pair splits with a chance of at most null.
func odds(loss, null float64, split bool) float64 {
	loss = min(loss, 0.5)
	switch splits := 2 * loss * (1 - loss); {
	case splits <= null:
		return 1
	case split:
		return splits / null
	default:
		return (1 - splits) / (1 - null)
	}
}

// Likeness returns the logarithm of the odds that a pair is of lines that lose as much as these have, and not of healthy ones.
func (s *Scatter) Likeness(lost int, law Law) float64 {
	return likeness(s.Loss(), lost, law)
}

func likeness(loss float64, lost int, law Law) float64 {
	return math.Log(odds(loss, 2*law.Allowed, lost == 1))
}

// Forget drops the evidence.
func (s *Scatter) Forget() { *s = Scatter{at: s.at} }

// E returns the e-value at some time, or 1 if it is less.
func (s *Scatter) E(now time.Duration) float64 {
	if e := s.latest(); e > 1 {
		return fade(e, kept(now-s.at, scatterMemory))
	}
	return 1
}

func (s *Scatter) latest() (e float64) {
	for _, b := range s.bets {
		e += b.e
	}
	return e / float64(len(s.bets))
}

// Settled reports whether the evidence is about as strong as it gets.
func (s *Scatter) Settled() bool { return s.latest() >= mostScatter/float64(len(wagers))/20 }

// Loss returns the share of pings that have been lost of late.
func (s *Scatter) Loss() float64 { return s.lost / max(s.pings, 1) }
