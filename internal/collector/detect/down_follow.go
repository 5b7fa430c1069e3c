package detect

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// Like a series, a downtime takes a window on a copy, which is only a proposal until the window closes.

// proposedDowntimes are by line, as far as any has one.
type proposedDowntimes struct {
	of []*downtime
	// followed says that the line's is of the batch in hand. Any other is only spare memory.
	followed []bool
}

func (p *proposedDowntimes) get(line int) *downtime {
	if line >= len(p.followed) || !p.followed[line] {
		return nil
	}
	return p.of[line]
}

// An event is a sample of a line that is followed. next links those of one line: it is a place plus 1, or 0 at the end.
type event struct {
	at     int64
	value  float64
	series ref
	next   int32
}

// downScratch is memory that every line reuses.
type downScratch struct {
	first     []int32 // by line
	all, own  []event
	witnesses []witness
}

// followDowntimes takes a batch's samples, by metric, into the proposed downtimes of the stale lines.
func (d *Detector) followDowntimes(b *batch, tested [][]sample) {
	f, p, buffers := &d.forecast, &d.forecast.downtimes, &d.scratch.down
	if !d.markFollowed(tested) {
		return
	}
	at := d.moment(b)
	buffers.first, buffers.all = extended(buffers.first[:0], len(d.lines)), buffers.all[:0]
	for id, m := range d.metrics {
		for _, one := range tested[id] {
			if line := m.bindings[one.slot].Line; f.stale[line] && p.followed[line] {
				buffers.all = append(buffers.all, event{at.timeOf(one), one.value, ref{int32(id), int32(one.slot)}, buffers.first[line]})
				buffers.first[line] = int32(len(buffers.all))
			}
		}
	}
	for line, followed := range p.followed {
		if followed && f.stale[line] {
			d.followLine(line, buffers.eventsOf(line), b.start+d.buffer.length)
		}
	}
}

// markFollowed finds the stale lines that have a downtime, or whose samples begin one. It reports whether there are any.
func (d *Detector) markFollowed(tested [][]sample) (found bool) {
	f, p := &d.forecast, &d.forecast.downtimes
	hasStates := slices.ContainsFunc(d.metrics, func(m *metric) bool { return m.isState() || m.config.Measures == profile.Cause })
	if !hasStates && len(d.downtimes) == 0 {
		return false
	}
	p.of, p.followed = extended(p.of, len(d.lines)), extended(p.followed, len(d.lines))
	for line, stale := range f.stale {
		if stale {
			p.followed[line] = d.downtimeOf(line) != nil
			found = found || p.followed[line]
		}
	}
	anyDeclares := slices.ContainsFunc(d.metrics, func(m *metric) bool { return m.givesCauses() })
	for id, m := range d.metrics {
		if !anyDeclares && !m.isState() && m.config.Measures != profile.Cause { // Its samples begin none, and are many.
			continue
		}
		for _, one := range tested[id] {
			if m.config.Measures != profile.Cause && !m.showsDown(one.value) {
				continue
			}
			if line := int(m.bindings[one.slot].Line); f.stale[line] && !p.followed[line] && d.beginsDowntime(line, m, one) {
				p.followed[line], found = true, true
			}
		}
	}
	return found
}

// beginsDowntime takes a sample that is a cause, or that of a dead line. A link that is down makes a hole in the line's levels whatever the cause.
func (d *Detector) beginsDowntime(line int, m *metric, one sample) bool {
	if m.config.Measures == profile.Cause || m.config.CauseOf(one.value, m.worded) != "" || d.declaresCauses(line) {
		return true
	}
	hasLevels := func(r ref) bool { return d.metrics[r.metric].isLevel() }
	return m.role == linkState && slices.ContainsFunc(d.index[line].refs, hasLevels) && m.series.read(int(one.slot), &d.scratch.series).Reach >= justReached
}

func (d *Detector) declaresCauses(line int) bool {
	return slices.ContainsFunc(d.index[line].refs, func(r ref) bool { return d.metrics[r.metric].givesCauses() })
}

// eventsOf returns a line's in time order. They are valid until the next call.
func (buffers *downScratch) eventsOf(line int) []event {
	own := buffers.own[:0]
	for link := buffers.first[line]; link != 0; link = buffers.all[link-1].next {
		own = append(own, buffers.all[link-1])
	}
	slices.Reverse(own)
	slices.SortStableFunc(own, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	buffers.own = own
	return own
}

// followLine proposes a line's downtime as of the end of a window.
func (d *Detector) followLine(line int, events []event, end int64) {
	p, was := &d.forecast.downtimes, d.downtimeOf(line)
	if p.of[line] == nil {
		p.of[line] = new(downtime)
	}
	o := p.of[line]
	o.copyFrom(cmp.Or(was, &noDowntime))
	o.resume(end-d.buffer.length, d.buffer.length)
	witnesses := d.witnessesOf(line, o, end)
	s := lineSigns{d: d, window: d.buffer.length}
	for len(events) > 0 {
		now, poll := events[0].at, 1
		for poll < len(events) && events[poll].at <= now+int64(samePoll) {
			poll++
		}
		d.followPoll(o, witnesses, events[:poll], &s, end)
		events = events[poll:]
	}
	s.gather(witnesses, end-1)
	o.follow(&s, end-1)
}

// noDowntime is never written.
var noDowntime downtime

// followPoll takes samples of one time, in a window with some end.
func (d *Detector) followPoll(o *downtime, witnesses []witness, poll []event, s *lineSigns, end int64) {
	now, news := poll[0].at, false
	for _, e := range poll {
		w := witnessOf(witnesses, e.series)
		if w == nil {
			news = news || d.metrics[e.series.metric].config.Measures == profile.Cause
		} else if e.at > w.at {
			news, w.until = w.take(e.at, d.unblanked(w, e.value), s) || news || w.until <= now, max(w.until, end)
		}
	}
	if !news {
		return
	}
	s.gather(witnesses, now)
	down := s.condition(o.DownAt) == failing || o.DownAt != 0
	for _, e := range poll {
		if m := d.metrics[e.series.metric]; m.config.Measures == profile.Cause {
			o.hear(m, m.series.selector(e.series.slot), e.at, e.value, down)
		}
	}
	o.follow(s, now)
	s.stirred, s.linkCameUp = false, false
}

// unblanked returns a value as the witness's series would take it. A signal's 0 may be no reading, which is no sign of life.
func (d *Detector) unblanked(w *witness, value float64) float64 {
	if value != 0 || !w.m.isLevel() || !w.m.isSignal() {
		return value
	}
	trial, values := *w.m.series.read(int(w.series.slot), &d.scratch.series), [1]float64{}
	trial.blankZeros(w.m, values[:])
	return values[0]
}

func witnessOf(witnesses []witness, series ref) *witness {
	for i := range witnesses {
		if witnesses[i].series == series {
			return &witnesses[i]
		}
	}
	return nil
}

// witnessesOf returns a line's before a window with some end. They are valid until the next call.
func (d *Detector) witnessesOf(line int, down *downtime, end int64) []witness {
	witnesses := d.scratch.down.witnesses[:0]
	for _, r := range d.index[line].refs {
		m, o := d.bound(r)
		if disowned := o.unsure() || o.rare().swapped || o.rare().Replaced; disowned || m.config.Measures == profile.Cause {
			continue
		}
		witnesses = append(witnesses, witness{m: m, series: r})
		w := &witnesses[len(witnesses)-1]
		w.read(down.At == 0)
		if value := d.unblanked(w, w.value); value != w.value && w.at != 0 {
			w.value, w.dead, w.wellAt = value, true, 0
		}
		if w.dead && m.role != noRole && down.hasOutlived(w.at) {
			w.value, w.dead, w.until = m.working(), false, min(w.until, down.At)
		}
		if w.at >= end { // It was saved by a clock that ran ahead.
			w.at, w.wellAt, w.until = 0, 0, 0
		}
	}
	d.scratch.down.witnesses = witnesses
	return witnesses
}

// commitDowntimes makes those of a closed batch come true.
func (d *Detector) commitDowntimes(end int64) {
	p := &d.forecast.downtimes
	for line, followed := range p.followed {
		if !followed {
			continue
		}
		d.downtimes = extended(d.downtimes, len(d.lines))
		was, is := d.downtimes[line], p.of[line]
		d.logDowntime(line, was, is)
		d.downtimes[line], p.of[line] = is, was
		if is.forget(end) {
			d.downtimes[line], p.of[line] = nil, nil
		}
	}
	p.followed = p.followed[:0]
}

func (d *Detector) downtimeOf(line int) *downtime {
	if line >= len(d.downtimes) {
		return nil
	}
	return d.downtimes[line]
}

// moveDowntimes follows a change of lines. moved has each old line's new position, or -1.
func (d *Detector) moveDowntimes(moved []int) {
	was := d.downtimes
	d.downtimes, d.forecast.downtimes = nil, proposedDowntimes{}
	for from, o := range was {
		if o != nil && moved[from] >= 0 {
			d.downtimes = extended(d.downtimes, len(d.lines))
			d.downtimes[moved[from]] = o
		}
	}
}
