package detect

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// The newest sample of a state that is sent only on change is true of the present, however old, provided that no later one
// has been missed. So such a state is in one of three conditions:
//
//   - Held. Its newest value is tested again in each window in which its line is heard from.
//   - Unknown. A change may have been lost. Its line is not healthy until a sample at least as new as the last has come.
//   - Doubted. The last sample to arrive could not be taken, and may have been a change. Its line is not healthy until another arrives.

// OnChange reports whether a stream gives a state that may be sent only when it changes, in its values or in a label. The test need not have met it.
func (d *Detector) OnChange(st *Stream) bool {
	d.NoteLabels(st.Metric, st.OfLabels)
	return slices.ContainsFunc(append(d.carriedStates(st), *st), func(one Stream) bool { return d.givesOnChange(one.Metric, one.Labels) })
}

func (d *Detector) givesOnChange(metric string, labels stream.Labels) bool {
	var meaning *profile.Meaning
	if id, known := d.ids[metric]; known {
		meaning = &d.metrics[id].config
	} else if meaning = d.stateMeaning(metric); meaning == nil {
		return false
	}
	onChange := meaning.OnChange
	if meaning.Measures == profile.State {
		for name, value := range labels.All() {
			onChange = onChange || profile.ShowsGNMI(name, value)
		}
	}
	return onChange && !meaning.Ignore
}

// OnChangeMetrics returns such states that have been sent, and the config's names for any others.
func (d *Detector) OnChangeMetrics() (names []string) {
	for _, m := range d.metrics {
		if m.config.OnChange {
			names = append(names, m.name)
		}
	}
	for name, m := range d.config.Metrics {
		if m.OnChange && !d.knows(name) {
			names = append(names, name)
		}
	}
	return names
}

// gnmiProfile declares the metrics that come by gNMI, whose senders often send states only on change.
const gnmiProfile = "openconfig"

// LacksStates reports whether a stream's past could add to what is known: a line has no state, or one that is unknown or has never worked.
// It could not where every state is repeated and each line that gNMI streams has one, or nothing suggests that any is sent on change.
func (d *Detector) LacksStates() bool {
	expected, lacking, stated := len(d.OnChangeMetrics()) > 0, false, map[int32]bool{}
	held := false
	for _, m := range d.metrics {
		if expected = expected || m.config.Profile == gnmiProfile; !m.config.OnChange {
			continue
		}
		for slot, s := range m.series.all {
			o := &m.bindings[slot]
			if stated[o.Line] = true; o.onChange(m) && !s.Retired {
				held, lacking = true, lacking || o.rare().Unknown || s.Reach == unreached
			}
		}
	}
	if len(stated) == 0 {
		return expected
	}
	byGNMI := func(r ref) bool { return d.metrics[r.metric].config.Profile == gnmiProfile }
	for line := range d.index { // Its device need not repeat its states, though all others do.
		lacking = lacking || !stated[int32(line)] && slices.ContainsFunc(d.index[line].refs, byGNMI)
	}
	return lacking || held && len(stated) < len(d.lines)
}

// ForgetStates says that changes of a line's states may have been lost.
func (d *Detector) ForgetStates(line int) {
	for _, r := range d.index[line].refs {
		if m, o := d.bound(r); m.config.OnChange {
			o.editRare().Unknown = true
		}
	}
	d.forecast.void(line)
}

// A StateChange is a sample that gave a state a new value. Nobody will send it again, so it must outlast a crash.
type StateChange struct {
	Line, Metric      string
	OfLabels          int
	Labels            stream.Labels
	Targeted, Revised bool
	stream.Sample     // with the state's code
}

// LossesOfStates returns a change for each of a line's states that makes it unknown when it is restored.
func (d *Detector) LossesOfStates(line int) (losses []StateChange) {
	for _, r := range d.index[line].refs {
		if m, o := d.bound(r); m.config.OnChange && o.Claimed && m.config.Measures != profile.Cause {
			unknown := stream.Sample{Time: o.Source.Newest.Time, Value: math.NaN()}
			losses = append(losses, StateChange{d.lines[line], m.name, d.ofLabels[m.name], o.Source.Labels(), true, m.revised, unknown})
		}
	}
	return losses
}

// WatchStates has a function called for each sample of a state that is sent on change. It gets nil if the sample changed nothing.
func (d *Detector) WatchStates(watch func(*StateChange)) { d.watchStates = watch }

// takeState is deliver for such a state. The sample may have been refused already.
func (d *Detector) takeState(line int, st *Stream, one stream.Sample, s Sample, refusal Outcome) Outcome {
	if s.held && !d.isNews(st.ref, one) {
		s.Freshness = stream.ReadBack
	}
	result, changed := d.changeState(st, one, s, refusal)
	var change *StateChange
	if changed {
		if _, o := d.bound(st.ref); o.rare().DoubtedAt != 0 { // At a later time, the sample itself might raise no doubt.
			one.Value = math.NaN()
		}
		change = &StateChange{d.lines[line], st.Metric, st.OfLabels, st.Labels, st.Targeted, d.metrics[st.ref.metric].revised, one}
	}
	if d.watchStates != nil {
		d.watchStates(change)
	}
	return result
}

// changeState also reports whether the sample has changed what is known of its state.
// One that is dated before the newest may have been overtaken on its way, or its device's clock may have gone back.
func (d *Detector) changeState(st *Stream, one stream.Sample, s Sample, result Outcome) (_ Outcome, changed bool) {
	_, o := d.bound(st.ref)
	before, was := o.Source.Newest, *o.rare()
	if result == Taken && s.held && one == before {
		result = Late
	}
	if result == Taken {
		result = d.deliver(st, one, s)
	}
	m, o := d.bound(st.ref)
	own, newest, readBack := o.editRare(), o.Source.Newest, s.Freshness == stream.ReadBack
	readBack = readBack && (s.Follows == 0 || s.Follows != newest.Time) // Otherwise it is known to have been the last to arrive.
	if newest != before && readBack {                                   // It may have been sent first.
		own.Previous = stream.Sample{}
	} else if newest != before {
		own.Previous = before
	}
	if one == newest && result != Ignored { // Another poller may confirm it with the device's own stamp.
		own.Unknown = false
	}
	refused, backdated := result == Early || result == Full || math.IsNaN(one.Value), one.Time < newest.Time
	setBack := d.inFuture(newest.Time) && !d.inFuture(one.Time)
	overtaken := backdated && own.Previous.Time != 0 && (one == own.Previous || one.Time > own.Previous.Time && own.Previous.Value == newest.Value && !setBack)
	switch {
	case readBack && (backdated || one.Time < own.DoubtedAt):
	case one.Value == newest.Value && newest.Time != 0, overtaken:
		own.DoubtedAt = 0
	case refused && readBack:
		own.DoubtedAt = min(one.Time, d.present())
	case refused, backdated && o.onChange(m):
		own.DoubtedAt = max(d.present(), newest.Time+1)
	}
	if changed = (own.DoubtedAt == 0) != (was.DoubtedAt == 0); changed {
		d.forecast.void(int(o.Line))
	}
	return result, changed || newest == one && (before.Time == 0 || was.Unknown || one.Value != before.Value)
}

// present returns the start of the open window, or 1 before the first.
func (d *Detector) present() int64 {
	if d.buffer.closed == unopened {
		return 1
	}
	return (d.buffer.closed + 1) * d.buffer.length
}

// inFuture reports whether a time is known to be after the window that is under way.
func (d *Detector) inFuture(at int64) bool {
	return d.buffer.closed != unopened && at/d.buffer.length > d.buffer.closed+1+d.buffer.behind
}

// unsure reports whether the series is a state that is unknown or doubted, or may have been replaced.
func (o *binding) unsure() bool {
	return o.Rare != nil && (o.Rare.Unknown || o.Rare.DoubtedAt != 0 || o.Rare.Rivalled)
}

// RestoreState takes a change that an earlier run was sent, unless the saved baselines have it already.
func (d *Detector) RestoreState(line int, change StateChange) {
	st := &Stream{Metric: change.Metric, OfLabels: change.OfLabels, Labels: change.Labels, Targeted: change.Targeted}
	d.NoteLabels(st.Metric, st.OfLabels)
	if id, tested := d.Metric(st.Metric); tested && change.Revised {
		d.revise(id)
	}
	if d.begin(st); d.locate(line, st) != Taken {
		return
	}
	m, o := d.bound(st.ref)
	result := Taken
	if o.Source.Newest == change.Sample || math.IsNaN(change.Value) {
		result = Ignored
	}
	if m.config.Measures == profile.Cause {
		d.hearBetweenWindows(st.ref, change.Sample)
	} else if m.config.OnChange {
		before := o.Source.Newest
		d.changeState(st, change.Sample, Sample{Freshness: stream.Stale}, result)
		d.noteUnsavedDeath(st.ref, before)
	}
}

// A state that may be sent only on change is polled after all once it has come pollRepeats times unchanged, and on its beat.
// It has then stopped if it misses stoppedPolls.
const pollRepeats, stoppedPolls = 8, 3

// countRepeat takes an unchanged sample, some gap after the last. It is on its beat if that is like the gap before, or,
// where two senders take turns, like the one before that. Those that come whenever a subscription reconnects seldom are.
func (own *rarities) countRepeat(last stream.Sample, gap int64) {
	before := last.Time - own.Previous.Time
	onBeat := own.Previous.Time == 0 || max(gap-before, before-gap) <= gap/8 || max(gap-own.EarlierGap, own.EarlierGap-gap) <= (gap+before)/16
	switch {
	case own.Repeats == pollRepeats:
	case onBeat:
		own.Repeats++
	case own.Repeats > 0:
		own.Repeats--
	}
	own.Gap, own.EarlierGap = max(gap, own.Gap-own.Gap/8), before
}

// onChange reports whether a series' streams may each send a change only once. None can then wait to take over.
func (o *binding) onChange(m *metric) bool {
	return m.config.OnChange && o.rare().Repeats < pollRepeats
}

// stoppedBy reports whether a state that proved to be polled has missed its polls by some time.
func (o *binding) stoppedBy(at int64) bool {
	return o.rare().Repeats == pollRepeats && at-o.Source.Newest.Time > stoppedPolls*o.rare().Gap
}

// feedState is feed for such a state. A device stamps it with the time of its last change, so the newest counts however old it is.
// An old one that has been superseded shows only whether the link has ever worked.
func (d *Detector) feedState(r ref, s stream.Sample, freshness stream.Freshness) Outcome {
	m, o := d.bound(r)
	last, own, at := o.Source.Newest, o.editRare(), s.Time
	if own.Settled == 0 { // It is new, or was saved by a release that did not note acceptances.
		own.Settled = max(1, last.Time)
	}
	if own.Replaced && s.Time <= last.Time { // A repeated write must not bring back a fault that has ended under other labels.
		return Taken
	}
	if s.Time < last.Time { // It shows that the series began before it was read.
		o.Began, o.Source.Since = min(o.Began, s.Time), min(o.Source.Since, s.Time)
	}
	open := d.present()
	if freshness != stream.Fresh && s.Time < open-int64(wire.AcceptanceLife) && m.role == linkState && m.failure(s.Value) > 0 { // The cluster may have forgotten that this was accepted.
		own.Settled = max(own.Settled, s.Time)
	}
	if old := freshness != stream.Fresh || s.Time < open-int64(MaxDelay); old && d.buffer.closed != unopened {
		if s.Time < last.Time || s.Time == last.Time && freshness == stream.ReadBack && !own.Unknown {
			d.noteWorked(r, s)
			return Late
		}
		d.noteWorked(r, last)
		at = max(at, open)
	} else if s.Time > last.Time && last.Time != 0 && s.Value != last.Value { // The last may not have been tested yet.
		d.noteWorked(r, last)
	}
	result := Taken
	if freshness != stream.ReadBack || m.role == linkState && m.failure(s.Value) > 0 { // That a link was once up does not show that its device is alive.
		result = d.buffer.add(uint32(r.slot), MetricID(r.metric), at, s.Value)
	}
	if result != Taken && result != Delayed || s.Time < last.Time {
		return result
	}
	if gap := s.Time - last.Time; gap > int64(longestGuess) {
		own.Repeats = 0
	} else if o.stoppedBy(s.Time) && s.Value != last.Value { // It may be sent on change from now on. One repeat on its old beat says that it is not.
		own.Repeats, own.EarlierGap = pollRepeats-1, own.Gap
	} else if s.Value == last.Value && gap > 0 {
		own.countRepeat(last, gap)
	}
	if s.Time > last.Time {
		d.noteReadBack(r, last.Time == 0, freshness)
	}
	if last.Time == 0 {
		d.doubtForerunners(r, s)
	}
	d.noteFaultGoesOn(r, s)
	o.note(s, at)
	d.forecast.void(int(o.Line))
	return result
}

// noteWorked takes a state's sample that may never be tested. A link that it shows up is no unused port, so it alerts when it is down.
// A sample from before an acceptance would undo that, so it shows nothing.
func (d *Detector) noteWorked(r ref, past stream.Sample) {
	m, s, o := d.view(r)
	if s.Reach >= justReached || m.role != linkState || m.failure(past.Value) != 0 {
		return
	}
	if past.Time > o.rare().Settled && time.Unix(0, past.Time).After(d.acceptedAt[d.lines[o.Line]]) {
		_, s, _ = d.at(r)
		s.Reach = reached
	}
}

// withHeldStates returns a batch's samples of a state that is sent on change. A series with no new one gets its last again,
// if its line's equipment was heard from. A probe does not show that, since another poller may send it.
func (d *Detector) withHeldStates(b *batch, id MetricID, samples []sample) []sample {
	heard := append(d.scratch.newest[:0], make([]uint32, len(d.lines))...)
	d.scratch.newest = heard
	for other, theirs := range b.samples {
		if m := d.metrics[other]; m.liveness != proves && m.quantity != delay {
			for _, s := range theirs {
				line := m.bindings[s.slot].Line
				heard[line] = max(heard[line], s.offset)
			}
		}
	}
	m, at := d.metrics[id], d.moment(b)
	sent := make([]uint32, m.series.len()) // the offset of each series' newest
	samples = slices.Clone(samples)
	for i, s := range samples {
		// Old samples all count when their line was heard, as repeats do, and the newest speaks for them. An earlier time would pass for a slower pace.
		if newest := m.bindings[s.slot].Source.Newest; newest.Time < b.start && b.origin+int64(s.offset) == b.start>>at.shift {
			s.value, s.offset = newest.Value, max(s.offset, heard[m.bindings[s.slot].Line])
			samples[i] = s
		}
		sent[s.slot] = max(sent[s.slot], s.offset)
	}
	for slot, s := range m.series.all {
		o, r := &m.bindings[slot], &s.Reader
		again, known := sample{uint32(slot), heard[o.Line], r.LastValue}, r.LastTime != 0
		if newest := o.Source.Newest; newest.Time != 0 && newest.Time < b.start+at.length { // A change may arrive after a repeat that is dated later.
			again.value, known = newest.Value, true
		}
		setBack := r.LastTime >= b.start+at.length
		isNew := func(offset uint32) bool {
			return offset != 0 && (setBack || at.timeOf(sample{offset: offset}) > r.LastTime)
		}
		if again.offset != 0 && !isNew(again.offset) && o.onChange(m) { // The line's other metrics come later than its states do.
			again.offset = uint32(b.start>>at.shift-b.origin) + 1
		}
		stopped := o.rare().Replaced || o.stoppedBy(at.timeOf(again))
		if known && !o.unsure() && !isNew(sent[slot]) && isNew(again.offset) && !stopped {
			samples = append(samples, again)
		}
	}
	d.dropEvidence()
	return slices.DeleteFunc(samples, func(s sample) bool {
		r := ref{int32(id), int32(s.slot)}
		return d.isReplaced(r) || d.awaitsReview(r, b.start)
	})
}

// InLabel reports whether the stream has given a state in a label. Other streams then give its other words.
func (st *Stream) InLabel() bool { return st.odd != nil && st.odd.state != nil }

// NewestOf returns the time of the newest sample that the stream's series has taken, or 0.
func (d *Detector) NewestOf(st *Stream) int64 {
	if st.generation != d.generation || st.refusal != Taken {
		return 0
	}
	_, o := d.bound(st.ref)
	return o.Source.Newest.Time
}
