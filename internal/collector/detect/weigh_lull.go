package detect

import (
	"math"
	"time"
)

const (
	// A line that has alerted on partial loss is healthy again once a lull has sureEvidence against its fault: odds of a billion.
	// If the pauses are so long that this would take over sureWithin samples, it needs less, down to repairedEvidence.
	sureEvidence, sureWithin, repairedEvidence = 21, 150, 10
	// Where healthy lines are so noisy that this may never come, the doubt ends mostPauses after the last alert.
	// A fault that has had few pauses gets only doubtByPause for each.
	mostPauses, doubtByPause = 30, 2
	// A prober that waits for its turn sees only part of a pause. So its doubt is good for leastProbes, however short the pauses seemed.
	leastProbes = 30
	// Loss is partial once it has had partialAfter bad samples. An outage counts as one, but a second outage is enough.
	partialAfter = 3
	// Two outages that are further apart than flapWithin are taken for separate faults.
	flapWithin = 5 * time.Minute
	// An alert for lost probes ends at hintEvidence of a repair, which takes less than a usual pause. The line is then blind.
	hintEvidence = 0.75
	// A whole committee may see one poller's pauses, and go blind together. So its probes hint at nothing within briefPause of a loss.
	briefPause = 10 * time.Second
	// The usual pause follows about pauseMemory of them.
	pauseMemory = 16
)

// A lull weighs a count's samples since its last alert: is the line repaired, or only between two bursts?
// An alert must end soon, or it would be a false one after a repair. But the line is not called healthy until this can tell.
type lull struct {
	Pause   float32 // usual number of clean samples between the episode's bursts
	Owed    float32 // evidence of a repair that is still missing
	Left    float32 // samples until the doubt ends anyway
	Latest  uint16  // clean samples before the latest burst, or 0 if that began the episode
	Pauses  uint8
	Partial uint8 // up to partialAfter
	Outage  bool  // the episode has had one
	Sparse  bool  // its modem limits pings, so each further answer costs a whole turn of blindness
	Alerted bool
	Doubt   bool // the evidence has not been given since it last alerted
}

// unknownLull is for a fault of which only its alert was saved. It takes the pauses of 15% loss.
var unknownLull = lull{Pause: 7, Pauses: 1, Partial: partialAfter, Owed: sureEvidence, Left: 7 * mostPauses, Alerted: true, Doubt: true}

// follow takes a sample before its count does.
func (l *lull) follow(c *count, bad float64, w *wager) {
	switch {
	case bad < cleanShare && c.Clean == 0:
		l.endBurst(c.Run, c.Outage >= faultEvidence, w)
	case bad < cleanShare || c.Clean == 0:
	case !l.Doubt && c.partial() < episodeEvidence:
		*l = lull{}
	default:
		l.Latest = c.Clean
	}
	if l.Left > 0 {
		l.Left, l.Owed = max(l.Left-1, 0), min(max(l.Owed+float32(l.weigh(bad, c.Run > 0, w)), 0), l.needed())
		l.Doubt = l.Doubt && l.Left > 0 && l.Owed > 0
	}
}

// hintsAtRepair reports whether the latest samples fit a repaired line better than its fault.
// One chance loss after many answers does not undo that, though the fault's own evidence may still be strong.
func (l *lull) hintsAtRepair() bool { return l.Doubt && l.needed()-l.Owed > hintEvidence }

// endedInRepair reports whether a doubt is over with most of its evidence given. That of a young fault may just run out.
func (l *lull) endedInRepair() bool { return !l.Doubt && 2*l.Owed < l.needed() }

// needed returns the evidence that shows a repair.
func (l *lull) needed() float32 {
	if l.Sparse {
		return repairedEvidence
	}
	return min(max(sureWithin/l.Pause, repairedEvidence), sureEvidence)
}

// weigh returns a sample's evidence that the fault goes on.
func (l *lull) weigh(bad float64, inBurst bool, w *wager) float64 {
	if inBurst {
		return bad * w.bursty[bursting].bad
	}
	onset, healthy := 1/max(float64(l.Pause), 2), w.null[calm]
	if w.excused {
		healthy = defaultAllowed
	}
	return bad*betOn(onset, healthy).bad + (1-bad)*math.Log1p(-onset)
}

// endBurst takes a run of bad samples. A link that was down for many polls hides no such outage between two of them, so it is believed until its third.
func (l *lull) endBurst(length uint16, outage bool, w *wager) {
	pause, link := float32(l.Latest), w.null[calm] <= linkAllowed
	losses := max(int(length), 1)
	if outage && l.Outage && (!link || length <= partialAfter) {
		losses = partialAfter
	} else if outage {
		losses, l.Outage = 1, true
	}
	l.Partial = uint8(min(int(l.Partial)+losses, partialAfter))
	if l.Alerted && !outage && length < 2 { // A repaired line loses a probe now and then.
		pause = min(pause, heldGaps*l.Pause) * float32(oneIf(!l.Sparse))
	}
	if pause == 0 {
		return
	}
	l.Pauses = min(l.Pauses+1, pauseMemory)
	if l.Pause += (pause - l.Pause) / float32(l.Pauses); l.Alerted && (outage || length > partialAfter) {
		l.alert(w.leastDoubt)
	}
}

// alert notes that the count has alerted. The doubt does not run out within the least number of samples.
func (l *lull) alert(least float32) {
	if l.Alerted = true; l.Partial < partialAfter || l.Pauses == 0 {
		return
	}
	if l.Left == 0 {
		l.Owed = l.needed()
	}
	l.Doubt, l.Left = l.Owed > 0, max(min(mostPauses, doubtByPause*float32(l.Pauses))*l.Pause, least)
}
