package detect

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// The collector's own probes are not evenly spaced: they come seldom while a line is well, and fast after a loss.
// So the prober tells the test about each one, and the test infers nothing from their spacing, or from other lines.

const (
	// paceSlack is how late the sample of a probe may be before its line has no verdict.
	paceSlack = 1500 * time.Millisecond
	// A line that has fallen silent keeps its verdict for mostUnheard from its last answer, or until its next turn if that is later.
	// Most faults are clear by then, and none has lasted 30 s.
	mostUnheard = 26*time.Second + paceSlack
	// defaultSwell is how long a healthy line's queue may stay full.
	defaultSwell = 90 * time.Second

	// Real bursts of loss are often longer than the stated law says, and a whole committee sees the same ones.
	// So lost probes give no weak p-values: silence counts once it is a clear fault, and partial loss from partialAt.
	silenceAt = certain / 2
	partialAt = 1e-8
	// Partial loss adds up the evidence of many bursts, and with it any error in their length. So it allows for longer ones.
	slowerBursts = 2
	// burstyFade is what one answer takes from the evidence of loss in bursts.
	burstyFade = 0.03
	// A prober may slow down at enoughEvidence, which is a clear fault in any window.
	enoughEvidence = 34
	// From likelyEvidence it should find out whether its own pings cause the loss.
	likelyEvidence = 8
)

// A Pace is what the prober knows of one probe.
type Pace struct {
	// Every is the longest time until the line's next probe.
	Every time.Duration
	// Since is the time since the last sign that a burst of loss was going on, if that had a say in when the probe was sent.
	// It is 0 for a probe whose loss says nothing.
	Since time.Duration
	// Rested is the time since the probe before it.
	Rested time.Duration
	// Limited says that the modem answers few pings, or is not yet known to answer many. Anybody who pings it
	// can then cause loss. So only silence is a fault, and only as far as it outlasts the share Lately lost.
	Limited bool
	Lately  float64
	// Lossy says that such a modem has lost too many probes of late to be called healthy.
	Lossy bool
	// Proven is the evidence of partial loss that such a modem's limit cannot explain, which is a fault.
	Proven float64
	// Unchecked says that the prober has yet to make sure that the modem answers no pings at all. Its silence is no fault until then.
	Unchecked bool
	// Unproven says that the committee's own pings may explain the line's partial loss, which is no fault until they cannot.
	Unproven bool
	// Afresh says that the modem has turned out to answer fewer pings than it was sent, so its earlier losses say nothing.
	Afresh bool
	// Young says that its delay is the least of too few probes to rule out a full queue.
	Young bool
	// Raised says that its delay may have risen for good, though the probes cannot yet rule out several swells.
	Raised bool
}

// leastDoubt is as in [lull.alert]. On a limited modem, each further answer would cost a whole turn of blindness.
func (p Pace) leastDoubt() float32 {
	if p.Limited {
		return 0
	}
	return leastProbes
}

// Probing is what the config says of the collector's own probes.
type Probing struct {
	// Allowed and Burst are the stated law of lost probes.
	Allowed float64
	Burst   time.Duration
	// Swell is how long a healthy line's delay may stay raised.
	Swell time.Duration
	// PingLimit is how many pings a second a modem answers, unless the inventory says. It is 0 if that must be learnt.
	PingLimit float64
}

// ProbingOf returns a config's settings for the collector's own probes.
func ProbingOf(c Config) Probing {
	success, duration := c.Of(probeSuccess, 0), c.Of(probeDuration, 0)
	return Probing{
		Allowed: cmp.Or(float64(success.Allowed), defaultAllowed), Burst: cmp.Or(success.Burst, defaultBurst),
		Swell: cmp.Or(duration.Burst, defaultSwell), PingLimit: c.PingLimit,
	}
}

// Chance returns the most chance that a healthy line loses a probe, as partial loss is weighed.
func (p Probing) Chance(pace Pace) float64 {
	return chanceOfLoss(pace.Since, p.Allowed, slowerBursts*p.Burst)
}

func chanceOfLoss(since time.Duration, allowed float64, burst time.Duration) float64 {
	return min(allowed+math.Exp(-float64(since)/float64(burst)), 0.999)
}

// paces holds those of one line's samples that wait to be tested, oldest first.
type paces []notedPace

type notedPace struct {
	time int64 // as a moment gives it
	Pace
}

// NotePace tells of the probe whose samples have this time.
func (d *Detector) NotePace(line string, t time.Time, p Pace) {
	if d.paces == nil {
		d.paces = map[string]paces{}
	}
	noted := notedPace{t.UnixNano() >> d.buffer.shift << d.buffer.shift, p}
	at, _ := d.paces[line].find(noted.time)
	d.paces[line] = slices.Insert(d.paces[line], at, noted)
}

func (p paces) find(time int64) (at int, found bool) {
	return slices.BinarySearchFunc(p, time, func(n notedPace, t int64) int { return cmp.Compare(n.time, t) })
}

// expirePaces drops those that a window's close has used.
func (d *Detector) expirePaces(window int64) {
	end := (window + 1) * d.buffer.length >> d.buffer.shift << d.buffer.shift
	for line, noted := range d.paces {
		if noted = slices.DeleteFunc(noted, func(n notedPace) bool { return n.time < end }); len(noted) == 0 {
			delete(d.paces, line)
		} else {
			d.paces[line] = noted
		}
	}
}

// paceOf returns a sample's pace, or the zero Pace if it is not of the collector's own probes.
func (at *moment) paceOf(m *metric, s sample) Pace {
	if len(at.paces) == 0 || m.name != probeSuccess && m.name != probeDuration {
		return Pace{}
	}
	i, found := at.paces.find(at.timeOf(s))
	if !found {
		return Pace{}
	}
	return at.paces[i].Pace
}

// notePace takes the place of a learnt polling interval. The verdict stands only until the next probe is overdue.
func (s *series) notePace(m *metric, p Pace, at *moment) {
	r := &s.Reader
	r.Interval, r.Spacing, r.Unconfirmed, r.opening = float32(p.Every), 0, false, 0
	if b := &s.Baseline; m.role == noRole && !p.Young && b.Age >= seeds { // The least delay of many probes has no noise left to learn.
		b.Age = max(b.Age, WarmUp)
	}
	s.Until = max(at.start+at.length, r.LastTime+int64(p.Every+paceSlack))
}

// unheard reports whether a line's probes have gone unanswered for too long to call it healthy in a window with this end.
func (s *series) unheard(m *metric, end int64) bool {
	return s.Paced && m.role == success && s.Counts[limit].Run > 0 && time.Duration(end-s.Answered) > max(mostUnheard, time.Duration(s.Reader.Interval)+paceSlack)
}

// testProbes is the count's test of a window of the collector's own probes. Those at the end of samples were so bad.
func (s *series) testProbes(m *metric, badness []float64, samples []sample, at *moment) (p float64, doubtful bool) {
	var outage, loss, pooled float32
	var pace Pace
	c := &s.Counts[limit]
	for i, one := range samples[len(samples)-len(badness):] {
		if pace = at.paceOf(m, one); pace.Afresh {
			outage, loss, pooled = 0, 0, 0
		}
		silence, partial := c.weighProbe(badness[i], pace, m.allowed(), m.burst())
		pooled = max(pooled, partial)
		if !pace.Limited && c.Lull.hintsAtRepair() {
			partial = 0
		}
		if outage, loss = max(outage, silence), max(loss, partial); badness[i] == 0 {
			s.Answered = at.timeOf(one)
		}
	}
	// Most of the risk goes to a silence that still lasts, which needs no allowance for the samples at which it might have ended.
	chances := float64(len(badness))
	silent := min(1.5*math.Exp(-float64(c.Outage)), 12*chances*math.Exp(-float64(outage)))
	partial := 8 * chances * math.Exp(-float64(loss))
	lossy := 8*chances*math.Exp(-float64(pooled)) <= partialAt // A hint of a repair ends the alert, but not the doubt.
	if silent <= partialAt || lossy && !pace.Limited {         // There the prober says how long a doubt lasts.
		c.Lull.alert(pace.leastDoubt())
	}
	p = 1
	if silent <= silenceAt {
		p = silent
	}
	if partial <= partialAt && !pace.Limited && !pace.Unproven {
		p = min(p, partial)
	}
	if proven := 8 * math.Exp(-pace.Proven); proven <= silenceAt { // Beside liars who hide it, a weak p-value would read as healthy.
		p = min(p, proven)
	}
	return p, lossy || pace.Lossy || pace.Proven > likelyEvidence
}

// weighProbe takes one probe, and returns the evidence that then stands for silence and for partial loss.
func (c *count) weighProbe(bad float64, p Pace, allowed float64, burst time.Duration) (outage, loss float32) {
	if p.Afresh {
		*c = count{History: c.History}
	}
	if bad == 0 && c.idle() {
		return 0, 0
	}
	c.Lull.Sparse = p.Limited
	// Tips bring a prober to most bursts, but the calm between them has few probes. So that evidence fades with time, as at a probe a second.
	if c.Run == 0 && c.Bursty < faultEvidence {
		c.Bursty = max(c.Bursty-burstyFade*float32(max(p.Rested.Seconds()-1, 0)), 0)
	}
	if bad == 0 && c.Outage >= faultEvidence && !c.Going { // An outage that has ended is no sign of steady loss, and no reason to look for it.
		c.Steady = 0
	}
	silence, partial := chanceOfLoss(p.Since, allowed, burst), Probing{Allowed: allowed, Burst: burst}.Chance(p)
	w := wagerOn(law{partial, partial, partial}).onProbes()
	if p.Since == 0 {
		w = wager{null: w.null, excused: !p.Limited}
	}
	w.single, w.leastDoubt = !p.Limited, p.leastDoubt()
	if p.Limited {
		silence = max(silence, p.Lately)
	}
	if p.Unchecked {
		silence = min(max(silence, math.Exp(float64(c.Outage)-faultEvidence+1)), 1)
	}
	return c.weigh(bad, &w, silence)
}

// Losses is the test's count of one line's lost probes, kept probe by probe, so that a prober knows where to look.
type Losses struct {
	count
	standing float32
}

// Add takes a probe.
func (l *Losses) Add(lost bool, p Pace, law Probing) {
	outage, loss := l.weighProbe(oneIf(lost), p, law.Allowed, law.Burst)
	if l.standing = max(outage, loss); l.standing >= faultEvidence && !p.Limited {
		l.Lull.alert(p.leastDoubt())
	}
	if p.Limited && lost && outage < enoughEvidence && l.Run > 1 { // It may be dead, which only a longer silence can show.
		l.standing = outage
	}
}

// Evidence returns the logarithm of the odds against a healthy line.
func (l *Losses) Evidence() float64 { return float64(l.standing) }

// Silent returns how many of the latest probes were lost in a row.
func (l *Losses) Silent() int { return int(l.Run) }

// Suspect reports whether the evidence of partial loss is at least half of what one lost probe gives.
func (l *Losses) Suspect() bool { return l.Steady > 1.5 }

// Slight reports whether the line seems to lose more probes than a healthy one may, though too few for a quick verdict.
func (l *Losses) Slight() bool { return l.count.Slight > signEvidence }

// Partial returns the evidence of partial loss, whether or not it stands.
func (l *Losses) Partial() float32 { return l.partial() }

// Likely reports whether the evidence of partial loss is a third of the way to a fault.
func (l *Losses) Likely() bool { return l.Partial() > likelyEvidence }

// Found reports whether more losses would add nothing to the line's verdict.
func (l *Losses) Found() bool { return l.standing >= enoughEvidence }

// Unsettled reports whether the line has had a fault, and needs more answers to show its repair.
func (l *Losses) Unsettled() bool { return l.standing >= faultEvidence || l.Lull.Doubt }
