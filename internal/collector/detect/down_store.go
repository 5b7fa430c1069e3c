package detect

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Downtimes are saved with the baselines. What happens between two saves must outlast a crash too, or the next run would
// call a line off on a cause that it has outlived, or faulty for want of one that nobody sends again. So the caller logs two things:
// each cause that is sent once, as it comes, and a line's downtime whenever it goes off or comes back.

// WatchDowntimes has a function called with a record for RestoreDowntime, whenever the saved baselines would mislead about a line.
func (d *Detector) WatchDowntimes(watch func(line string, record []byte)) { d.watchDowntimes = watch }

func (d *Detector) logDowntime(line int, was, is *downtime) {
	if d.watchDowntimes == nil {
		return
	}
	was = cmp.Or(was, &noDowntime)
	turned := was.Holes.open(unpowered) != is.Holes.open(unpowered)
	outlived := is.UpAt > was.UpAt && !is.hasOpenWord(d.buffer.length) && was.hasOpenWord(d.buffer.length)
	if turned || outlived {
		record, _ := json.Marshal(is) // Its only fraction is finite.
		d.watchDowntimes(d.lines[line], record)
	}
}

// RestoreDowntime takes a record that an earlier run logged, unless the saved baselines are newer. It comes before any RestoreState.
func (d *Detector) RestoreDowntime(line int, record []byte) error {
	logged := new(downtime)
	if err := json.Unmarshal(record, logged); err != nil {
		return fmt.Errorf("restore a line's downtime: %w", err)
	}
	if o := d.editDowntime(line); logged.At > o.At && !d.inFuture(logged.At) {
		*o = *logged
	}
	return nil
}

// SaidOnce returns PowerLost or HungUp for a line that was off in the last window on a word that will not be sent again.
func (d *Detector) SaidOnce(line int) wire.Cause {
	switch o := d.downtimeOf(line); {
	case o == nil || o.Cause != wire.PowerLost || o.Proof == ofEquipment || o.UnpoweredAt != o.At:
		return ""
	case o.Doubt == onlyHungUp:
		return wire.HungUp
	}
	return wire.PowerLost
}

// InheritOff takes what SaidOnce gave at a line's last collectors. It holds until the line shows life here, or has a cause of its own.
func (d *Detector) InheritOff(line int, said wire.Cause) {
	if o := d.editDowntime(line); o.Handed == "" {
		o.Handed, o.HandedAt = said, d.present()
	}
}

// DisinheritOff undoes InheritOff, for a line whose last collectors have found a fault since.
func (d *Detector) DisinheritOff(line int) {
	if o := d.downtimeOf(line); o == nil || o.Handed == "" {
		return
	}
	o := d.editDowntime(line)
	o.Handed, o.HandedAt = "", 0
	if o.Proof == ofSession && !o.hasOpenWord(d.buffer.length) { // It was never off here, so it gets no time to start.
		o.Holes = slices.DeleteFunc(o.Holes, func(one hole) bool { return one.Kind == unpowered && one.Until == stillOpen })
	}
}

// editDowntime returns a line's, for a change between two windows.
func (d *Detector) editDowntime(line int) *downtime {
	d.downtimes = extended(d.downtimes, len(d.lines))
	if d.downtimes[line] == nil {
		d.downtimes[line] = new(downtime)
	}
	d.forecast.void(line)
	return d.downtimes[line]
}

// takeCause is deliver for a metric that measures a cause. One that is sent once counts however late it is, as of its own time.
func (d *Detector) takeCause(line int, st *Stream, one stream.Sample, s Sample) Outcome {
	m, result := d.metrics[st.ref.metric], Late
	// A relay tells of a poll that it no longer has by a sample with no value. The next real one would pass for a change of cause.
	if valueless := s.Freshness == stream.ReadBack && one.Value == 0 && s.Word == ""; valueless {
		return Late
	}
	if s.Freshness == stream.Fresh && !d.pastMaxAge(m, one.Time) {
		result = d.deliver(st, one, s)
	}
	w := cmp.Or(d.downtimeOf(line), &noDowntime).wordOf(m.name, m.series.selector(st.ref.slot))
	if repeats := w != nil && (w.polled() || w.Heard == pollsSeen && w.Code == one.Value); repeats || result == Early || result == Full {
		return result
	}
	// Behind a replica or a rival, a polled cause can wait for its turn. One that is sent once has no second chance.
	if result != Taken && result != Delayed {
		d.hearBetweenWindows(st.ref, one)
	}
	if result == Late { // It has counted, and must leave no mark.
		result = Delayed
	}
	if d.watchStates != nil {
		d.watchStates(&StateChange{d.lines[line], st.Metric, st.OfLabels, st.Labels, st.Targeted, m.revised, one})
	}
	return result
}

// hearBetweenWindows takes a cause that no window will.
func (d *Detector) hearBetweenWindows(r ref, one stream.Sample) {
	m, bound := d.bound(r)
	if d.buffer.closed != unopened && d.buffer.early(one.Time/d.buffer.length) {
		return
	}
	o := d.editDowntime(int(bound.Line))
	o.hear(m, m.series.selector(r.slot), one.Time>>d.buffer.shift<<d.buffer.shift, one.Value, true)
}

// noteLateLife takes a sample that is too late to be tested. If it shows life, it still ends the causes from before it.
func (d *Detector) noteLateLife(r ref, one stream.Sample) {
	m, bound := d.bound(r)
	o := d.downtimeOf(int(bound.Line))
	if o != nil && m.role != noRole && m.failure(one.Value) == 0 && one.Time > o.UpAt && one.Time < d.present() {
		d.editDowntime(int(bound.Line)).UpAt = one.Time
	}
}

// savedDowntimes returns them by position.
func (d *Detector) savedDowntimes() map[int]downtime {
	saved := map[int]downtime{}
	for line, o := range d.downtimes {
		if o != nil {
			saved[line] = *o
		}
	}
	return saved
}

// loadDowntimes follows the loading of baselines. Up to version 11 they had none, and only the series kept their last causes.
func (d *Detector) loadDowntimes(saved map[int]downtime) {
	d.downtimes, d.forecast.downtimes = nil, proposedDowntimes{}
	for line, o := range saved {
		if uint(line) < uint(len(d.lines)) {
			*d.editDowntime(line) = o
		}
	}
	for _, m := range d.metrics {
		if m.config.Measures != profile.Cause || len(saved) > 0 {
			continue
		}
		for slot, s := range m.series.all {
			if s.Reader.LastTime != 0 {
				line, w := int(m.bindings[slot].Line), lastWordOf(m, s)
				if d.onlyProbesFailed(line) { // Nothing says whether it changed as they did, so it proves neither a fault nor a loss of power.
					w.Polls = 0
				}
				o := d.editDowntime(line)
				o.Words = append(o.Words, w)
			}
		}
	}
}

// onlyProbesFailed reports whether a line has no link, and its probes failed when they were saved.
func (d *Detector) onlyProbesFailed(line int) (failed bool) {
	for _, r := range d.index[line].refs {
		m := d.metrics[r.metric]
		if m.role == linkState {
			return false
		}
		failed = failed || m.role != noRole && m.showsDown(peek(m.series.packed(int(r.slot)), &layout.Reader.LastValue))
	}
	return failed
}

func lastWordOf(m *metric, s *series) word {
	r := &s.Reader
	w := word{Metric: m.name, Selector: s.Selector, Code: clamp(r.LastValue, MaxValue), SaidAt: r.LastTime, Every: int64(min(r.Interval, float32(longestSaid)))}
	if !s.paceless() && w.Every <= slowestCause && len(m.config.Causes.Hangup) == 0 {
		w.Polls, w.Heard = pollsSeen, pollsSeen
	}
	return w
}

// forgetFutureDowntimes is for when the time has been set back to the start of a window.
func (d *Detector) forgetFutureDowntimes() {
	for line, o := range d.downtimes {
		if o == nil || !d.inFuture(o.At) {
			continue
		}
		// Nobody will send its cause again, so a line that is off stays so until it shows life.
		kept := slices.DeleteFunc(o.Words, func(w word) bool { return w.polled() || o.Cause != wire.PowerLost })
		for i := range kept {
			kept[i].SaidAt, kept[i].ChangedAt = min(kept[i].SaidAt, d.present()), 0
		}
		d.downtimes[line] = &downtime{At: d.present(), Words: kept}
	}
}
