package detect

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// The blackbox exporter gives some numbers that measure no line. A failed probe has a duration, which is the time
// that it waited: two lost probes would look like a gross delay. A ping that could not be set up has a success of 0:
// a broken exporter would look like dead lines. So these metrics have a companion, whose 0 voids their sample of the same time.
const (
	probeSuccess, probeDuration = "probe_success", "probe_duration_seconds"
	// probeSetup is what the shipped feed.yml calls the exporter's setup phase. It is not tested itself.
	probeSetup = "probe_icmp_setup_seconds"
)

// companionOf returns the name of a metric's companion, or none. stem is its name without labels.
func companionOf(name, stem string) string {
	switch {
	case strings.HasSuffix(stem, probeDuration):
		return strings.Replace(name, probeDuration, probeSuccess, 1)
	case strings.HasSuffix(stem, probeSuccess):
		return strings.Replace(name, probeSuccess, probeSetup, 1)
	}
	return ""
}

// The two of a pair may come in different writes, on either side of a close. A sample waits for its companion's until
// companionWait past its window. Times that are within samePoll are taken for those of one poll.
const (
	companionWait = 10 * time.Second
	samePoll      = 50 * time.Millisecond
)

// A zero is a companion's sample of 0, from any series. Its time is in the buffer's units.
type zero struct {
	line, metric string
	time         int64
}

// mostZeros bounds their memory.
const mostZeros = 1 << 20

// NoteZero takes a sample of 0 from a series that is not its metric's first. It still voids what goes with it.
func (d *Detector) NoteZero(line int, id MetricID, t time.Time) {
	m := d.metrics[id]
	if !m.setup && m.role != success || len(d.zeros) >= mostZeros || d.buffer.early(t.UnixNano()/d.buffer.length) && d.buffer.closed != unopened {
		return
	}
	if d.zeros == nil {
		d.zeros = map[zero]bool{}
	}
	d.zeros[zero{d.lines[line], m.name, t.UnixNano() >> d.buffer.shift}] = true
	if f := &d.forecast; f.batch != nil {
		f.voided = append(f.voided, line)
	}
}

// expireZeros drops those whose polls can no longer be tested.
func (d *Detector) expireZeros() {
	oldest := (d.buffer.closed*d.buffer.length - int64(MaxDelay)) >> d.buffer.shift
	maps.DeleteFunc(d.zeros, func(z zero, _ bool) bool { return z.time < oldest })
}

// measured returns a metric's samples in a batch, less those that are void and those that wait. No series may have taken the batch yet.
func (d *Detector) measured(b *batch, id MetricID) (tested, waiting []sample) {
	name := d.metrics[id].companion
	other, paired := d.ids[name]
	if !paired || name == "" || len(b.samples[id]) == 0 {
		return d.withoutUnanswered(b, id), nil
	}
	zeros, newest := map[sample]bool{}, append(d.scratch.newest[:0], make([]uint32, len(d.lines))...)
	if d.scratch.newest = newest; int(other) < len(b.samples) {
		for _, s := range b.samples[other] {
			if newest[s.line] = max(newest[s.line], s.offset); s.value == 0 {
				zeros[s] = true
			}
		}
	}
	at, companions := d.moment(b), d.metrics[other].series
	fate := func(s sample) (void, waits bool) {
		t := at.timeOf(s)
		if zeros[sample{line: s.line, offset: s.offset}] || len(d.zeros) > 0 && d.zeros[zero{d.lines[s.line], name, t >> at.shift}] {
			return true, false
		}
		if int(s.line) >= len(companions) || s.offset <= newest[s.line] && t >= b.start {
			return false, false
		}
		c := &companions[s.line]
		if r := &c.Reader; t <= r.LastTime {
			return r.Zeros>>secondsBetween(t, r.LastTime)&1 == 1, false
		}
		heard := max(c.Reader.LastTime, at.timeOf(sample{offset: newest[s.line]}))
		recent := t >= max(b.start-int64(companionWait), b.start+at.length-int64(MaxDelay))
		return false, t > heard+int64(samePoll) && t <= c.Until+at.length && recent && b.window >= d.buffer.closed
	}
	leftOut := func(s sample) bool { void, waits := fate(s); return void || waits }
	if !slices.ContainsFunc(b.samples[id], leftOut) {
		return b.samples[id], nil
	}
	for _, s := range b.samples[id] {
		if void, waits := fate(s); waits {
			waiting = append(waiting, s)
		} else if !void {
			tested = append(tested, s)
		}
	}
	return tested, waiting
}

// testBatch tests a batch that has closed, and passes on to the next those of its samples that wait for a companion's.
func (d *Detector) testBatch(b *batch) {
	tested := make([][]sample, len(b.samples))
	for id := range b.samples {
		var waiting []sample
		tested[id], waiting = d.measured(b, MetricID(id))
		for _, s := range waiting {
			d.buffer.add(s.line, MetricID(id), time.Unix(0, d.moment(b).timeOf(s)), s.value)
		}
	}
	dead := d.deadLines(b)
	for id, samples := range tested {
		d.test(d.metrics[id], b, samples, dead)
	}
}
