package detect

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A reach says whether a probe or a link has ever worked.
type reach uint8

const (
	untried     reach = iota
	unreached         // it has failed in every sample
	justReached       // in the last window with samples, having been unreached
	reached
)

const (
	// Congestion may lose lightLoss of the probes for some seconds, but seldom from one poll to another that is slowPoll later.
	lightLoss = 0.1
	slowPoll  = 30 * time.Second
	// recurringEvidence is more than two lost polls give, and as much as three within about fifteen.
	recurringEvidence = 6.2
	// A poll that lost heavyLoss of its probes is as bad as one that lost them all.
	heavyLoss = 0.3
	// Past grossLoss, its size counts too. That is the default tolerance of a loss ratio.
	grossLoss = 0.4
)

// testLimit counts the samples past the limit, the first of which follows before. It returns 0 for a probe
// or link that has never worked. It explains the verdict if its p-value is under the baseline's.
// counted gives the p-value of the last samples, from how bad each was.
func (s *series) testLimit(m *metric, before float64, values []float64, baseline float64, buffers *scratch, counted func(badness []float64, total float64) float64) float64 {
	badness, total, sum, weight := buffers.badness[:0], 0.0, 0.0, 0.0
	if s.Counts[limit].idle() {
		s.Episode = episode{}
	}
	works := s.Reach >= justReached || m.role == noRole
	for _, v := range values {
		bad := m.pastLimit(v)
		if works = works || bad < 1; bad == 0 && len(m.config.Healthy) > 1 {
			s.Reader.FirstValue = v
		}
		if m.role == lossRatio || m.role == lossPercent {
			bad, before = s.weighLoss(bad, m.pastLimit(before)), v
			if bad >= burstShare && s.Reader.Interval < float32(m.burst()) { // A burst may go on more often than such a share, so only its length tells.
				bad = 1
			}
		}
		if !works {
			continue
		}
		badness, total = append(badness, bad), total+bad
		if bad > 0 || m.role == success {
			sum, weight = sum+v, weight+1
			s.Episode.add(v, bad)
		}
	}
	switch buffers.badness = badness; {
	case !works:
		s.Reach = unreached
		return 0
	case s.Reach == unreached:
		s.Reach = justReached
	default:
		s.Reach = reached
	}
	c := &s.Counts[limit]
	p := counted(badness, total)
	// The evidence of partial loss is that of many windows, and this one may have none.
	if e := &s.Episode; e.Weight > 0 && (weight == 0 || m.role == success && c.Outage < faultEvidence/2) {
		sum, weight = e.Mean, 1
	}
	if p < baseline && weight > 0 {
		s.Value, s.Expected = sum/weight, m.working()
		if m.role == noRole {
			s.Expected = *m.config.Limit
		} else if len(m.config.Healthy) > 1 && m.failure(s.Reader.FirstValue) == 0 {
			s.Expected = s.Reader.FirstValue
		}
	}
	return p
}

// countPolls is the count's test of samples whose spacing it must infer.
func (s *series) countPolls(m *metric, badness []float64, total float64, t trains) float64 {
	c := &s.Counts[limit]
	bursts := c.History.Fresh.Past[1]
	s.noteHint(badness)
	c.Lull.Outage = c.Lull.Outage && float32(c.Clean)*s.Reader.Interval <= float32(flapWithin)
	p, unhinted := c.testTrains(badness, total, t.follows, func(inTrain bool) wager {
		apart := cmp.Or(s.Reader.Interval, math.MaxFloat32)
		if inTrain {
			apart = t.shortest
		}
		w := wagerOn(m.law(limit, m.allowed(), apart))
		if m.liveness == proves {
			w.single, w.brief = m.role == success, uint16(min(float32(briefPause-time.Second)/apart, math.MaxUint16))
			w.polled = true
			return w.onProbes()
		}
		return w
	})
	// At slow polls, loss that keeps coming back may be hours short of an alert. Its line is not healthy meanwhile.
	if unhinted <= alertAt || unhinted <= suspectAt && c.Lull.Pauses > 0 && s.Reader.Interval >= float32(slowPoll) {
		c.Lull.alert(0)
	} else if unhinted > suspectAt {
		s.calmAt = s.Reader.LastTime
	}
	if c.History.Fresh.Past[1] > bursts {
		s.BurstEnd = s.Reader.LastTime - int64(c.Clean)*int64(s.Reader.Interval)
	}
	return p
}

// lossRecurs reports whether slow polls have lost probes too often of late to call their line healthy. An alert may be an hour off.
// A plain outage keeps its own p-value, and leaves no doubt.
func (s *series) lossRecurs(m *metric) bool {
	c := &s.Counts[limit]
	slowProbes := m.liveness == proves && s.Reader.Interval >= float32(slowPoll)
	plainOutage := c.Run >= partialAfter || c.Lull.Alerted && c.Lull.Pauses == 0
	return slowProbes && c.Steady >= recurringEvidence && !plainOutage
}

// An episode is the mean of the values that have counted against a limit, over about the last episodeMemory. For a probe, all count.
type episode struct{ Mean, Weight float64 }

const episodeMemory = 100

func (e *episode) add(v, bad float64) {
	if e.Weight > 0 || bad > 0 {
		e.Weight = min(e.Weight+1, episodeMemory)
		e.Mean += (min(max(v, -MaxValue), MaxValue) - e.Mean) / e.Weight
	}
}

// dark reports whether a signal has had no light in any sample. Its line is then unreachable, like one that has never answered.
func (s *series) dark(m *metric, values []float64) bool {
	lit := func(v float64) bool { return !m.unlit(v) && !math.IsInf(v, -1) }
	switch {
	case m.quantity == decibels && m.config.Bad == Low && s.Baseline.Age == 0 && !slices.ContainsFunc(values, lit):
		s.Reach = unreached
	case s.Reach == unreached:
		s.Reach = justReached
	default:
		s.Reach = untried
	}
	return s.Reach == unreached
}

// weighLoss returns how bad a poll is that lost a share of its probes. That is the share
// itself, or more if neither one unlucky probe nor light congestion explains it.
func (s *series) weighLoss(lost, before float64) float64 {
	if step := float32(math.Abs(lost - before)); step > 0 {
		s.OneProbe = min(cmp.Or(s.OneProbe, step), step)
	}
	if lost <= max(lightLoss, 1.5*float64(cmp.Or(s.OneProbe, 1))) {
		return lost
	}
	return min(max(lost, 2*lost/heavyLoss-1, float64(s.Reader.Interval)/float64(slowPoll)), 1)
}
