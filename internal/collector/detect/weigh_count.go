package detect

import (
	"math"
	"slices"
)

// A law is the stated null for one series: the most chance that a healthy
// sample is bad, by what came before it.
type law [states]float64

// The states of a series.
const (
	calm     = iota
	near     // within nearSamples of a bad one
	bursting // right after one
	states

	nearSamples = 6
)

const (
	// Evidence is a natural logarithm of odds against the law.
	mostEvidence = 42
	// keptEvidence is what survives a repair: too little to alert, and enough to link the outages of a flapping line.
	keptEvidence = 12
	// An episode has begun at episodeEvidence, and is a fault at faultEvidence. A burst that has so much by itself is an outage.
	episodeEvidence = 5
	faultEvidence   = 23
	// The evidence stands through a clean stretch of heldGaps usual gaps.
	heldGaps = 4

	// A sample that is partly bad, as a loss ratio may be, is in a burst from burstShare, and is clean under cleanShare.
	burstShare = 0.5
	cleanShare = 0.1
)

// A count weighs a series' bad samples against a law. It runs Page's CUSUM for four
// kinds of fault: an outage, steady loss, loss in bursts, and slight loss. Each is a likelihood ratio
// from the worst starting point, which a healthy series takes past x with a chance of at most 1/x.
//
// The evidence is withheld once the series has been clean for longer than its fault ever
// was, so a repair is seen at once. That only raises a p-value, which stays valid.
type count struct {
	Outage, Steady, Bursty float32 // evidence
	Slight                 float32 // the same, only of probes
	Gap                    float32 // usual number of clean samples between the episode's short bursts
	Pause                  uint16  // clean samples before the latest burst, if that was within an episode
	Clean                  uint16  // clean samples in a row
	Run                    uint16  // samples of a burst in a row
	Near                   uint8   // samples left in the state of that name
	Going                  bool    // the episode was a fault before the latest burst
	Lull                   lull    // only of a limit
	Relapse                relapse // only of a poller's probes
	History                history
}

// A bet is the evidence that a bad and a good sample give for a fault with some chance of bad ones.
type bet struct{ bad, good float64 }

func betOn(fault, healthy float64) bet {
	fault = max(fault, healthy)
	return bet{math.Log(fault / healthy), math.Log((1 - fault) / (1 - healthy))}
}

func (b bet) add(evidence float32, bad float64) float32 {
	return min(max(evidence+float32(bad*b.bad+(1-bad)*b.good), 0), mostEvidence)
}

// A wager is a law, and the bets against it on steady loss and on loss in bursts, by state.
type wager struct {
	null           law
	steady, bursty [states]bet
	slight         [states]bet // see onProbes
	// single says that each sample is one probe, so an alert ends at a hint of a repair. Fewer than brief answers in a row are no hint.
	single bool
	brief  uint16
	// polled says that the samples are a poller's probes, of which a repaired line goes on losing a few.
	polled bool
	// excused says that the sample's loss proves no fault. It still counts against a repair, or answers alone would add up to one.
	excused bool
	// leastDoubt is as in [lull.alert].
	leastDoubt float32
}

// Slight loss is slightLoss times what the law allows. It is weighed against harmlessLoss times as much, since a long count would find any error in the law.
const slightLoss, harmlessLoss = 7.5, 3

// onProbes adds a bet on slight loss. Only the first loss of a burst counts, and none where the law allows so much that the other bets serve.
func (w wager) onProbes() wager {
	for _, state := range []int{calm, near} {
		if null := w.null[state]; null <= 5*defaultAllowed {
			w.slight[state] = betOn(slightLoss*null, harmlessLoss*null)
		}
	}
	return w
}

func wagerOn(null law) wager {
	lossy := min(max(5*null[calm], 0.2), (1+null[calm])/2)
	onset := min(4*max(null[calm], 0.01), lossy)
	return wager{
		null:   null,
		steady: [states]bet{betOn(lossy, null[calm]), betOn(max(lossy, min(2*null[near], 0.5)), null[near]), betOn(lossy, null[bursting])},
		bursty: [states]bet{betOn(onset, null[calm]), betOn(onset, null[near]), betOn(max(0.85, (1+null[bursting])/2), null[bursting])},
	}
}

// test takes how bad each of a window's samples was, from 0 to 1, and returns the window's p-value.
// Doubtful is how many the history is told were bad: at least their sum.
func (c *count) test(badness []float64, doubtful float64, stated func() law) float64 {
	p, _ := c.testTrains(badness, doubtful, nil, func(bool) wager { return wagerOn(stated()) })
	return p
}

// testTrains is test where the last samples may follow others in a train, which have a law of their own.
// A hint of a repair raises p, and leaves unhinted as it was.
func (c *count) testTrains(badness []float64, doubtful float64, follows []bool, stated func(inTrain bool) wager) (p, unhinted float64) {
	fresh := &c.History.Fresh
	c.History.add(len(badness), doubtful)
	if c.idle() && !slices.ContainsFunc(badness, func(bad float64) bool { return bad > 0 }) {
		return 1, 1
	}
	apart := stated(false)
	inTrain := apart
	if follows != nil {
		inTrain, follows = stated(true), follows[len(follows)-len(badness):]
	}
	var outage, loss, pooled float32
	for i, bad := range badness {
		after, w := c.state(), &apart
		if follows != nil && follows[i] {
			w = &inTrain
		}
		if after == near {
			fresh.Near, fresh.Again = fresh.Near+1, fresh.Again+float32(bad)
		}
		silence, partial := c.weigh(bad, w, w.null[after])
		pooled = max(pooled, partial)
		// Beside liars who hide a fault, its line reads healthy if some members withhold their verdicts while another's is still weak.
		if sure := partial >= enoughEvidence; sure && w.single && c.Clean >= w.brief && c.Lull.hintsAtRepair() {
			partial = 0
		}
		outage, loss = max(outage, silence), max(loss, partial)
	}
	// Any sample could have been the window's worst, or a burst could last from before it. Most of the risk goes to outages.
	chances := float64(len(badness)) + inTrain.null[bursting]/(1-inTrain.null[bursting])
	chanceOf := func(loss float32) float64 {
		if outage == 0 && loss == 0 && chances >= 1 {
			return 1
		}
		return min(1, chances*min(1.5*math.Exp(-float64(outage)), 6*math.Exp(-float64(loss))))
	}
	return chanceOf(loss), chanceOf(pooled)
}

// weigh takes one sample, of which silence is the chance in a healthy burst. It returns the evidence that then stands.
func (c *count) weigh(bad float64, w *wager, silence float64) (outage, loss float32) {
	after, doubted := c.state(), c.Lull.Doubt
	outageEnds := bad < cleanShare && c.Outage >= faultEvidence
	if c.partial() < episodeEvidence {
		c.Relapse = relapse{}
	}
	c.Relapse.follow(bad, c.Run > 0, w)
	c.Lull.follow(c, bad, w)
	if doubted && w.single && c.Lull.endedInRepair() {
		c.fade()
	}
	if onlyOutage := outageEnds && c.Lull.Partial == 1; onlyOutage && w.polled {
		c.Relapse = relapse{Awaited: true}
	}
	c.follow(bad)
	if c.Run > 0 {
		c.Outage = min(c.Outage+float32(math.Log(bad/silence)), mostEvidence)
	}
	c.Steady, c.Bursty = w.steady[after].add(c.Steady, bad), w.bursty[after].add(c.Bursty, bad)
	c.Slight = w.slight[after].add(c.Slight, bad)
	if clean := float32(c.Clean); clean > heldGaps*c.Gap {
		if clean > 2*heldGaps*c.Gap+2 {
			c.fade()
		}
		return 0, 0
	}
	if c.Relapse.Awaited {
		return c.Outage, 0
	}
	return c.Outage, c.partial()
}

// fade leaves the evidence that survives a repair.
func (c *count) fade() {
	c.Steady, c.Bursty, c.Slight = min(c.Steady, keptEvidence), min(c.Bursty, keptEvidence), min(c.Slight, keptEvidence)
}

// partial returns the evidence of any loss but an outage.
func (c *count) partial() float32 { return max(c.Steady, c.Bursty, c.Slight) }

// follow keeps track of the bursts and the gaps between them.
func (c *count) follow(bad float64) {
	if bad < burstShare && c.Run > 0 {
		c.History.addBurst(c.Run)
	}
	switch evidence := c.partial(); {
	case bad < cleanShare:
		c.learnGap()
		c.Pause, c.Clean = 0, min(c.Clean, math.MaxUint16-1)+1
	case c.Clean == 0:
	case evidence < episodeEvidence:
		c.Gap, c.Pause, c.Clean = 0, 0, 0
	default:
		c.Pause, c.Clean, c.Going = c.Clean, 0, evidence >= faultEvidence
	}
	if bad < burstShare {
		c.Run, c.Outage, c.Near = 0, 0, max(c.Near, 1)-1
	} else {
		c.Run, c.Near = min(c.Run, math.MaxUint16-1)+1, nearSamples+1
	}
}

// learnGap takes the pause before a burst that has just ended.
func (c *count) learnGap() {
	switch pause := float32(c.Pause); {
	case c.Outage >= faultEvidence: // A line that only has outages is repaired as each ends.
		c.Gap *= float32(oneIf(c.Going))
	case c.Going && c.Gap > 0 && pause > heldGaps*c.Gap: // It may be a chance loss after the repair.
	case pause > 0:
		c.Gap = max(c.Gap+(pause-c.Gap)/8, pause/2)
	}
}

// pausing reports whether a fault that comes in short bursts may only be between two of them.
func (c *count) pausing() bool {
	return c.Gap > 0 && float32(c.Clean) <= heldGaps*c.Gap && c.Run < backAfter
}

func (c *count) idle() bool {
	return c.Steady+c.Bursty+c.Slight == 0 && c.state() == calm && !c.Lull.Doubt
}

func (c *count) state() int {
	switch {
	case c.Run > 0:
		return bursting
	case c.Near > 0:
		return near
	}
	return calm
}

// withdraw leaves no evidence that could outlast the present burst.
func (c *count) withdraw() {
	c.Steady, c.Bursty, c.Gap, c.Pause = 0, 0, 0, 0
}

// resume makes the count that of a fault which is known to be going on.
func (c *count) resume() {
	c.Outage, c.Steady, c.Bursty, c.Run, c.Clean = mostEvidence, mostEvidence, mostEvidence, 1, 0
	c.Relapse = relapse{}
	c.History.Spoilt, c.History.Windows = true, WarmUp
}
