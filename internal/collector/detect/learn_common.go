package detect

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

const (
	// Noise is what commonShare of the lines show within commonWithin samples or commonFor,
	// or as many in proportion while they are younger. A third of them cannot make it so.
	commonShare  = 0.4
	commonWithin = 2000
	commonFor    = 12 * time.Hour

	// About a third of the lines on random walks are near their homes by chance, and never boundedShare of them.
	boundedShare = 0.7
	// A finding that ties lines to their homes stands while it holds for keptShare of them.
	keptShare = 0.45

	// It takes outageLines for bursts that end together to be one outage.
	outageLines = 3

	// With no tolerance, it takes only shiftShare of the lines to show that levels shift and stay.
	shiftShare = 0.1

	// A metric with no tolerance is restless if commonShare of its lines, and at least restlessLines,
	// have each left their baselines restlessAlerts times in about restlessMemory windows.
	restlessLines  = 8
	restlessAlerts = 3
	restlessMemory = 2048
	// Such a line alerts only once it has stayed away outlastBy times as long as it ever has.
	outlastBy = 8

	// erraticAt is the noise, as a share of the level, from which a line's moves say nothing. It must then fall to a quarter of that.
	erraticAt = 0.4

	// slowAt is the chance of a burst going on from which a fault needs over 30 samples to be clear.
	slowAt = 0.5
)

// common is what a metric's series have in common. It changes only between
// windows, so the order in which they are tested does not matter.
type common struct {
	habits [checks]habits
	hints  hints
	kinds  kinds
	trips  trips

	latest  int64   // the time of their last sample
	slowest float32 // the longest polling interval that any has confirmed

	good, poor float64 // see usualLevels

	step      float64 // the smallest that they are known to take
	coarse    float64 // the largest that is one's smallest
	shifts    float64 // their mean Shifts, if shiftShare of them shift and no tolerance is stated
	slow      float64 // the mean share of their noise that is slow
	signed    bool    // some run below zero, so zero is a value like any other
	live      bool    // most of them run well above zero
	resting   bool    // most of them stay near their anchors
	homebound bool    // most of them, and enough, have stayed at their homes
	bounded   bool    // nearly all of them, and enough, are on no random walk
	stops     stops
	// belowZero says that most are signals which run well below zero, so one that has only been 0 is dark.
	belowZero bool
	units
	varied bool // some have been neither 0 nor 1
	even   bool // most of those with many errors have them one by one
	// restless says that alerts are the metric's normal life, so the lines that keep alerting get no verdicts from it.
	restless bool
	// erratic says that nothing is known of the metric but that its noise is of the size of its level, so only a reading of zero is surprising.
	erratic bool
	use     use     // that is usual
	silence float32 // see uses.usual
}

// What manySeries have in common changes slowly while they are calm. They are then pooled after each has had calmPolls, or after calmWindows.
// A part in stirringPart of them ends that wait.
const manySeries, calmPolls, calmWindows, stirringPart = 512, 6, 30, 16

// news counts the series that have been written, and the windows that had samples.
type news struct {
	windows, polls, stirring int
	latest                   int64 // the time of their last sample
}

func (n *news) add(at int64, stirring bool) {
	n.polls, n.latest = n.polls+1, max(n.latest, at)
	if stirring {
		n.stirring++
	}
}

// followWindow ends one that had samples.
func (m *metric) followWindow() {
	n, size := &m.series.news, m.series.len()
	n.windows++
	waited := n.windows >= calmWindows || n.polls >= calmPolls*size
	if size < manySeries || waited || stirringPart*n.stirring > size {
		m.advance()
		return
	}
	m.latest = max(m.latest, n.latest)
	m.refreshTails()
}

func (m *metric) refreshTails() {
	for _, side := range m.sides {
		if m.tails[side].refresh(!m.stated()); m.scaled[side].Samples > 0 {
			m.scaled[side].refresh(!m.stated())
		}
	}
}

// advance pools the series.
func (m *metric) advance() {
	var all [checks]survey
	var lines, restless, shifting, live, moving, erratic, uneven, even, below, nonzero, atHome, bounded, stopped int
	mostBursts := float32(2 * m.allowed()) // A line that passes its limit more often is not healthy, even before it alerts.
	grown := 0.0                           // lines, of which a young one counts in part
	var readings readings
	c := common{signed: m.config.Signed}
	var uses uses
	c.good, c.poor = m.usualLevels()
	outage := m.sharedOutage()
	for i, s := range m.series.all {
		b := &s.Baseline
		if s.Reader.LastTime == 0 || s.Retired && m.bindings[i].sibling { // What a replaced series once did would never fade.
			continue
		}
		c.latest, c.slowest = max(c.latest, s.Reader.LastTime), max(c.slowest, s.Reader.Interval*float32(oneIf(!s.Reader.Unconfirmed)))
		stopped += int(oneIf(s.Until < m.latest && !s.Retired))
		c.kinds.add(&s.Reader)
		c.hints.add(s)
		c.trips.add(s)
		if uses.add(s); b.keptAlive() { // Its swings are no noise of the steady lines.
			continue
		}
		for check := range all {
			h := &s.Counts[check].History
			switch t := &h.Healthy; {
			case t.Samples == 0 || check == limit && outage(s):
			case check == limit && h.burstsOver(mostBursts):
				all[check].lossy += float32(oneIf(t.bursts()))
			default:
				all[check].add(t, s.Reader.Interval)
			}
		}
		if b.Steps == trustedSteps {
			c.step, c.coarse = min(cmp.Or(c.step, b.Step), b.Step), max(c.coarse, b.Step)
		}
		readings.add(b)
		c.signed, c.varied = c.signed || b.Level < -b.Step, c.varied || b.Varied
		c.shifts, shifting = c.shifts+float64(s.Shifts), shifting+int(oneIf(s.Shifts > 1.0/restlessMemory/4))
		live += int(oneIf(b.Level > 20*b.Step && b.Level > b.Noise))
		below, nonzero = below+int(oneIf(b.Level < 0 && m.zeroIsBlank(b.Level))), nonzero+int(oneIf(b.Level != 0))
		bounded += int(oneIf(b.onNoWalk()))
		atHome += int(oneIf(b.atHome(m)))
		moving += int(oneIf(math.Abs(b.Level-b.Anchor) > m.tolerance(b.Anchor)/4))
		erratic += int(oneIf(s.erratic(erraticAt / (1 + 3*oneIf(m.erratic)))))
		if b.Rate.known() {
			even, uneven = even+int(oneIf(b.Rate.even())), uneven+int(oneIf(!b.Rate.even()))
		}
		if b.Noise > 0 {
			c.slow += min(b.Wander/b.Noise, 1)
		}
		grown += float64(b.Age) / patience
		lines, restless = lines+1, restless+int(oneIf(s.Alerts > restlessAlerts-1))
	}
	c.shifts *= oneIf(!m.stated() && float64(shifting) > shiftShare*grown) / float64(max(lines, 1))
	c.slow /= float64(max(lines, 1))
	c.live, c.even = 2*live > lines, even > uneven
	c.units = readings.units(m)
	c.stops = m.stops.next(stopped, c.kinds.all, c.latest)
	c.belowZero = 2*below > nonzero
	c.homebound = holdsFor(atHome, lines, 1-commonShare, m.homebound)
	c.bounded = holdsFor(bounded, lines, boundedShare, m.bounded)
	c.resting = float64(moving) <= commonShare*float64(lines)
	c.restless = !m.stated() && restless >= restlessLines && float64(restless) > commonShare*float64(lines)
	c.erratic = !m.stated() && m.config.Bad == "" && !c.signed && 2*erratic > lines
	c.use, c.silence = uses.usual()
	c.habits[limit] = all[limit].habits(commonShare)
	for _, side := range m.sides {
		share := float32(commonShare)
		if !m.stated() { // Nothing says what is healthy, so a few lines' word is taken.
			share /= 10
		}
		c.habits[side] = all[side].habits(share)
	}
	m.refreshTails()
	m.series.news = news{}
	m.warned = m.warned && c.restless == m.restless && (m.erratic || !c.erratic)
	m.common = c
}

// holdsFor reports whether so many of the lines are over a share of them, and enough.
// A finding that stood needs fewer, since a tether that is loosened for a moment stays stretched.
func holdsFor(some, lines int, share float64, stood bool) bool {
	if stood {
		return lines >= restlessLines && float64(some) > keptShare*float64(lines)
	}
	return some >= restlessLines && float64(some) > share*float64(lines)
}

// sharedOutage returns a test of whether a series' last burst ended with many of the others'. That was one outage, and no habit of the lines.
func (m *metric) sharedOutage() func(*series) bool {
	if !m.limited() {
		return func(*series) bool { return false }
	}
	var times []int64
	intervals := 0.0
	for _, p := range m.series.allPacked {
		if end := peek(p, &layout.BurstEnd); end != 0 {
			times, intervals = append(times, end), intervals+float64(peek(p, &layout.Reader.Interval))
		}
	}
	bursting := len(times)
	ends, width := map[int64]int{}, max(int64(intervals)/int64(max(bursting, 1)), int64(time.Second))
	slot := func(s *series) int64 { return s.BurstEnd / width }
	for _, end := range times {
		ends[end/width]++
	}
	return func(s *series) bool {
		if s.BurstEnd == 0 {
			return false
		}
		together := ends[slot(s)] + max(ends[slot(s)-1], ends[slot(s)+1])
		return together >= outageLines && float64(together) > commonShare*float64(bursting)
	}
}

// habitual reports whether a series of a restless metric is one of those that keep leaving their baselines, and does no more than that now.
func (s *series) habitual(m *metric) bool {
	return m.restless && s.Alerts > restlessAlerts-1 && !(s.Departed && s.Fault.Seconds > outlastBy*max(s.Longest, spell))
}

// erratic reports whether a series' noise is of the size of its level. A count of a few things is always so, and is left out.
func (s *series) erratic(from float64) bool {
	b, step := &s.Baseline, s.Baseline.Step
	if s.Reader.Counter {
		step = 1e9 / float64(s.Reader.Interval)
	}
	return b.Level > 20*step && b.Zeros < 0.1 && b.Noise > from*b.Level
}

// A survey adds up the healthy histories of one check on all the lines.
type survey struct {
	tally
	grown, straying, bursting float32 // lines, of which the first counts a young one in part
	lossy                     float32 // lines with bursts that are left out, since they have too many
}

func (s *survey) add(t *tally, interval float32) {
	s.merge(t, 1)
	s.grown += min(1, t.Samples*max(1.0/commonWithin, interval/float32(commonFor)))
	if t.Bad >= 0.5 {
		s.straying++
	}
	if t.bursts() {
		s.bursting++
	}
}

// bursts reports whether bad samples have come together.
func (t *tally) bursts() bool { return t.Past[1]+t.Again >= 0.5 }

// habits is the noise that a check's healthy lines have in common.
type habits struct {
	samples    float32 // that it is learnt from
	strays     bool    // they leave their bound now and then
	stay, near float64 // as in a law
	// unsure says that those may be a fault's: a lossy line looks healthy until its second burst, and about as many have had one.
	unsure bool
}

// habits believes what the given share of the lines have shown.
func (s *survey) habits(share float32) (h habits) {
	common := share * s.grown
	h.samples = s.Samples
	if h.strays = s.straying > common; s.bursting <= common {
		return h
	}
	// Lone bad samples may hide a few long bursts, so the likeliest length to go on counts.
	for k, went := range s.Past[1:] {
		h.stay = max(h.stay, chanceOf(went, s.Past[k]))
	}
	h.near, h.unsure = chanceOf(s.Again, s.Near), s.bursting <= common+s.lossy
	return h
}

// chanceOf estimates that of a bad sample after others, with a margin.
func chanceOf(bad, tries float32) float64 {
	if bad < 3 {
		return 0
	}
	return math.Pow(float64(bad/(tries+1)), 0.75)
}

// Warnings names, once each, the metrics whose noise makes the test slow or useless, and says what to configure.
func (d *Detector) Warnings() (warnings []string) {
	const advice = "give it a tolerance or a limit that healthy lines stay within, or ignore it"
	for _, m := range d.metrics {
		warnings = d.warnOfStop(m, m.warnOfKind(m.warnOfDoubles(warnings)))
		switch stay := max(m.habits[high].stay, m.habits[low].stay, m.habits[limit].stay); {
		case m.warned:
		case m.restless:
			m.warned, warnings = true, append(warnings, fmt.Sprintf("%s is not tested on the many lines that keep leaving their baselines: %s", m.name, advice))
		case m.erratic:
			m.warned, warnings = true, append(warnings, fmt.Sprintf("%s is tested only for a fall to zero, since its noise is about as large as its level: say which direction is bad, or %s", m.name, advice))
		case stay >= slowAt:
			m.warned, warnings = true, append(warnings, fmt.Sprintf("healthy lines have bursts of about %.0f bad samples in %s, so a fault of like size needs about %.0f to be clear: %s",
				1/(1-stay), m.name, math.Log(certain/defaultAllowed)/math.Log(stay), advice))
		}
	}
	return warnings
}
