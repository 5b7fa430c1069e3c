package detect

import (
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

// companionOf returns the series whose 0 voids a sample of another: the one from the same stream of polls.
func (d *Detector) companionOf(o *binding, companion MetricID) (_ ref, found bool) {
	others, _ := d.siblings(int(o.Line), companion)
	for _, r := range others {
		// Its own setup phase is a label, which its success lacks.
		if _, other := d.bound(r); other.Source.Rest == o.Source.Rest && other.Source.Part.Without("phase") == o.Source.Part || len(others) == 1 && !o.sibling {
			return r, true
		}
	}
	return ref{}, false
}

// followsCompanion reports whether a replica's poller feeds the companion of its series. The two must come from one poller.
func (d *Detector) followsCompanion(st *Stream) bool {
	m, o := d.bound(st.ref)
	other, paired := d.ids[m.companion]
	if !paired || m.companion == "" {
		return false
	}
	r, found := d.companionOf(o, other)
	return found && d.metrics[other].bindings[r.slot].Source.Poller == st.id.Poller
}

// measured returns a metric's samples in a batch, less those that are void and those that wait.
func (d *Detector) measured(b *batch, id MetricID, dead []bool) (tested, waiting []sample) {
	m := d.metrics[id]
	if m.config.OnChange && (m.role == linkState || m.status) {
		return d.withHeldStates(b, id, b.samples[id]), nil
	}
	other, paired := d.ids[m.companion]
	if !paired || m.companion == "" || len(b.samples[id]) == 0 {
		return d.withoutUnread(b, id, d.withoutUnanswered(b, id, dead)), nil
	}
	at, companions := d.moment(b), &d.metrics[other].series
	pairs := slices.Repeat([]int32{-1}, len(m.bindings)) // the companion's slot, by this one's
	for slot := range pairs {
		if r, found := d.companionOf(&m.bindings[slot], other); found {
			pairs[slot] = r.slot
		}
	}
	zeros, newest := map[sample]bool{}, append(d.scratch.newest[:0], make([]uint32, companions.len())...)
	if d.scratch.newest = newest; int(other) < len(b.samples) {
		for _, s := range b.samples[other] {
			if newest[s.slot] = max(newest[s.slot], s.offset); s.value == 0 {
				zeros[s] = true
			}
		}
	}
	fate := func(s sample) (void, waits bool) {
		t, pair := at.timeOf(s), pairs[s.slot]
		if pair >= 0 && zeros[sample{slot: uint32(pair), offset: s.offset}] {
			return true, false
		}
		if pair < 0 || s.offset <= newest[pair] && t >= b.start {
			return false, false
		}
		c := companions.packed(int(pair))
		last := peek(c, &layout.Reader.LastTime)
		if t <= last {
			return peek(c, &layout.Reader.Zeros)>>secondsBetween(t, last)&1 == 1, false
		}
		heard := max(last, at.timeOf(sample{offset: newest[pair]}))
		recent := t >= max(b.start-int64(companionWait), b.start+at.length-int64(MaxDelay))
		return false, t > heard+int64(samePoll) && t <= peek(c, &layout.Until)+at.length && recent && b.window >= d.buffer.closed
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
