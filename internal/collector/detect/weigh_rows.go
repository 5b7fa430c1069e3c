package detect

import (
	"math"
	"slices"
	"time"
)

// A poller may spread a table's unlabelled rows over its whole interval. They then look like one quick series, and a fault in one
// like spikes, which the test would learn. But spikes come by chance, and a row comes round on an exact beat.
//
// So does a timed job. A beat that the warm-up already had is taken for one, as any level then is taken for normal.

const (
	// mostRows is the longest beat, in samples. Slower ones are more often a timed job on a healthy line.
	mostRows = 16
	// slowestTable is the longest beat in time. No table is polled more slowly, but many jobs run each hour.
	slowestTable = 16 * time.Minute
	// rowBeats is how many far-off readings in a row must keep the beat.
	rowBeats = 3
	// jobMemory is how long a job is known after it last kept its beat.
	jobMemory = 24 * time.Hour
)

// A rowBeat follows the times of a gauge's far-off readings. It is not saved, since a few polls show it again.
type rowBeat struct {
	at int64 // of the last
	// gaps are the times before the last two, newest first. Two faulty rows make two gaps, which take turns.
	gaps [2]float32
	kept uint8
	// taken counts the gaps, and firstAge is the baseline's Age at the first reading.
	taken    uint8
	firstAge uint16
	isJob    bool
}

// A job is the beat that belongs to a baseline.
type job struct {
	TwoGaps float32 // their sum, or 0 if there is no job
	At      int64   // when it last kept the beat
}

// take notes a far-off reading that came so soon after any other, in a series with some mean interval.
func (r *rowBeat) take(now int64, spacing, interval float32) {
	gap := float32(now - r.at)
	r.at = now
	if gap < 1.5*spacing { // Neighbours count as one.
		return
	}
	slack := float64(min(spacing, interval)) / 2
	onBeat := slices.ContainsFunc(r.gaps[:], func(earlier float32) bool { return math.Abs(float64(gap-earlier)) < slack })
	if onBeat && gap < min((mostRows+0.5)*interval, float32(slowestTable)) {
		r.kept = min(r.kept+1, rowBeats)
	} else {
		r.kept = 0
	}
	r.gaps = [2]float32{gap, r.gaps[0]}
	r.taken = min(r.taken, math.MaxUint8-1) + 1
}

// takeFarOff notes such a reading, and finds whether its beat is the baseline's own.
func (s *series) takeFarOff(now int64, spacing float32, at *moment) {
	r, b, interval := &s.rows, &s.Baseline, s.Reader.Interval
	if r.at == 0 {
		r.firstAge = b.Age
	}
	r.take(now, spacing, interval)
	if r.kept < rowBeats {
		return
	}
	twoGaps, windowsPerBeat := r.gaps[0]+r.gaps[1], max(r.gaps[0], r.gaps[1])/max(interval, float32(at.length))
	// Beats are not followed in the warm-up. So this one came as soon after it, and was found as quickly, as could be.
	unbroken := r.taken <= rowBeats+3
	fromWarmUp := unbroken && float32(r.firstAge-WarmUp) <= windowsPerBeat+1
	known := math.Abs(float64(twoGaps-b.Job.TwoGaps)) < float64(interval)/2 && now-b.Job.At < int64(jobMemory)
	r.isJob = fromWarmUp || known
	if r.isJob {
		b.Job = job{twoGaps, now}
	}
}

// followRows takes a window's samples once they are tested, and the time of the one before them.
func (s *series) followRows(m *metric, samples []sample, previous int64, at *moment) {
	r, b := &s.rows, &s.Baseline
	unusual := func(one sample) bool { return math.Abs(one.value-b.Level) > 2*noiseMargin*b.Noise }
	if s.mayHaveRows(m) && slices.ContainsFunc(samples, unusual) {
		s.noteFarOff(m, samples, previous, at)
	}
	if r.at == 0 {
		return
	}
	switch silent := float32(s.Reader.LastTime - r.at); {
	case silent > (mostRows+0.5)*s.Reader.Interval:
		*r = rowBeat{}
	case silent > 2*max(r.gaps[0], r.gaps[1]): // One poll may be lost, but two show a repair.
		r.kept = 0
	}
}

func (s *series) noteFarOff(m *metric, samples []sample, previous int64, at *moment) {
	y, interval := s.lastReference(m), s.Reader.Interval
	for _, one := range samples {
		now := at.timeOf(one)
		spacing := float32(now - previous)
		previous = now
		if waking := m.quantity == delay && spacing > 1.5*interval; waking { // The first ping after a pause may be slow on a healthy line.
			continue
		}
		for _, side := range m.sides {
			switch share := signs[side] * (one.value - y.anchor) / s.farOff(m, &y, side); {
			case share > 1:
				s.takeFarOff(now, spacing, at)
			case share > 0.5: // The other rows would be well. This is one level, whose noise takes it in and out.
				s.rows = rowBeat{}
			}
		}
	}
}

func (s *series) mayHaveRows(m *metric) bool {
	return m.role == noRole && !s.Reader.Counter && !s.Paced && s.Baseline.Age >= WarmUp
}

// hidesFaultyRow reports whether far-off readings keep a beat that is no known job's. The line is then blind unless it alerts, and its baseline learns nothing.
func (s *series) hidesFaultyRow() bool { return s.rows.kept == rowBeats && !s.rows.isJob }
