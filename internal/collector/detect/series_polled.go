package detect

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// The labels with which a line has been polled show whether its states have been replaced: see series_replaced.go.
// Its series have those of the present. This file remembers the others: those of old samples, and of streams that have lost or never got a series.

// mostHistories bounds the metrics of a line whose past is remembered. Any other proves nothing.
const mostHistories = 32

func (d *Detector) noteSpell(line int, metric string, spell stream.Spell) {
	if past := d.openHistory(line, metric); past != nil {
		past.Add(spell)
	}
}

// openHistory returns a metric's history, which may be new. It returns nil if there is no room.
func (d *Detector) openHistory(line int, metric string) *stream.History {
	name := d.lines[line]
	all := d.histories[name]
	at := slices.IndexFunc(all, func(h stream.History) bool { return h.Metric == metric })
	if at < 0 {
		if len(all) == mostHistories {
			return nil
		}
		if d.histories == nil {
			d.histories = map[string][]stream.History{}
		}
		at, all = len(all), append(all, stream.History{Metric: metric})
		d.histories[name] = all
	}
	return &all[at]
}

func (o *binding) spell() stream.Spell { return o.Source.Spell() }

// migrateSpells follows a load. Earlier versions did not save since when a series had its labels, so a polled one counts from its last sample, and shows nothing of the time before.
func (d *Detector) migrateSpells() {
	for _, m := range d.metrics {
		for slot := range m.bindings {
			o := &m.bindings[slot]
			if o.Source.Since != 0 || o.Source.Newest.Time == 0 {
				continue
			}
			if !showsLabels(&m.config) {
				o.Source.Since = o.earliest()
				continue
			}
			o.Source.Since = o.Source.Newest.Time
			if d.hasStateOnChange(int(o.Line)) {
				d.noteSource(m, o)
				if past := d.history(int(o.Line), m.name); past != nil {
					past.ForgetUnsaved(o.Source.Since)
				}
			}
		}
	}
}

// forgetPolls says that a metric's history is not whole up to some time.
func (d *Detector) forgetPolls(line int, metric string, until int64) {
	if past := d.history(line, metric); past != nil {
		past.Forget(until)
	}
}

// history returns nil if a metric has none.
func (d *Detector) history(line int, metric string) *stream.History {
	past := d.histories[d.lines[line]]
	if at := slices.IndexFunc(past, func(h stream.History) bool { return h.Metric == metric }); at >= 0 {
		return &past[at]
	}
	return nil
}

// beginAnew is for a replaced state that is sent again. Its earlier words were of another turn, and so ran beside nothing.
func (d *Detector) beginAnew(r ref) {
	m, o := d.bound(r)
	own, past := o.spell(), cmp.Or(d.history(int(o.Line), m.name), new(stream.History))
	isOwn := func(s stream.Spell) bool { return s.Part == own.Part && s.Rest == own.Rest }
	for _, s := range past.Spells {
		if isOwn(s) {
			own.First = min(own.First, s.First)
		}
	}
	var others []stream.Spell
	for _, other := range d.group(int(o.Line), MetricID(r.metric), own.Part) {
		if !d.isReplaced(other) {
			others = append(others, m.bindings[other.slot].spell())
		}
	}
	if !stream.ShowsTwoLinks(own, others) {
		o.Source.BeginSpell()
		past.Spells = slices.DeleteFunc(past.Spells, isOwn)
	}
}

func (d *Detector) hasStateOnChange(line int) bool {
	return slices.ContainsFunc(d.index[line].refs, func(r ref) bool { return d.metrics[r.metric].config.OnChange })
}

// noteSource remembers a series' labels, which it may be about to lose.
func (d *Detector) noteSource(m *metric, o *binding) {
	if o.Claimed && o.Source.Newest.Time != 0 {
		d.noteSpell(int(o.Line), m.name, o.spell())
	}
}

// noteOldPoll takes a sample that is not tested, and shows only which labels its metric had from one time to another.
func (d *Detector) noteOldPoll(line int, st *Stream, first, last int64) {
	meaning, id := d.meaningOfStream(st), st.id
	if meaning.Ignore {
		return
	}
	if !st.identified {
		id = new(stream.Identify(st.Labels, st.Targeted, d.config, *meaning))
	}
	d.notePolls(line, st.Metric, stream.Spell{Part: id.Part, Rest: id.Rest, First: first, Last: last})
}

// notePolls takes a spell that no series is fed by. A series under other labels may have been away meanwhile.
func (d *Detector) notePolls(line int, metric string, polls stream.Spell) {
	if id, known := d.ids[metric]; known && showsLabels(&d.metrics[id].config) {
		siblings, _ := d.siblings(line, id)
		for _, r := range siblings {
			_, o := d.bound(r)
			if !o.Claimed || o.Source.Newest.Time == 0 || o.Source.Part != polls.Part || o.Source.Rest == polls.Rest {
				continue
			}
			if ended, yields := o.Source.Yield(polls.First); yields {
				d.noteSpell(line, metric, ended)
			}
		}
	}
	d.noteSpell(line, metric, polls)
	if past := d.history(line, metric); past != nil {
		past.Retell(polls.First, polls.Last)
	}
}

// An evidenceCache has that of one line's metric, for as long as no sample can come. Whatever asks for any begins by dropping it.
type evidenceCache struct {
	stream.Evidence
	line, metric int32
	valid        bool
}

func (d *Detector) dropEvidence() { d.lastEvidence.valid = false }

// evidence returns what a line's past shows about one metric's states. It is valid until the next call.
func (d *Detector) evidence(state ref) *stream.Evidence {
	own, o := d.bound(state)
	cache, e, past := &d.lastEvidence, &d.lastEvidence.Evidence, d.histories[d.lines[o.Line]]
	if cache.valid && cache.line == o.Line && cache.metric == state.metric {
		return e
	}
	cache.line, cache.metric, cache.valid = o.Line, state.metric, true
	e.Reset()
	pollsOf := func(metric string) *stream.History {
		at := slices.IndexFunc(e.Polls, func(h stream.History) bool { return h.Metric == metric })
		if at < 0 {
			at = len(e.Polls)
			e.Polls = slices.Grow(e.Polls, 1)[:at+1]
			e.Polls[at] = stream.History{Metric: metric, Spells: e.Polls[at].Spells[:0]}
		}
		return &e.Polls[at]
	}
	for _, h := range past {
		if h.Metric == own.name {
			e.Words = append(e.Words, h.Spells...)
		} else if showsLabels(d.meaningOfStream(&Stream{Metric: h.Metric})) {
			polls := pollsOf(h.Metric)
			polls.Spells, polls.Forgotten = append(polls.Spells, h.Spells...), h.Forgotten
		}
	}
	for _, r := range d.index[o.Line].refs {
		m, its := d.bound(r)
		isRemembered := len(past) < mostHistories || slices.ContainsFunc(past, func(h stream.History) bool { return h.Metric == m.name })
		switch {
		case !its.Claimed || its.Source.Newest.Time == 0:
		case m == own:
			e.Words = append(e.Words, its.spell())
		case showsLabels(&m.config) && isRemembered:
			polls := pollsOf(m.name)
			polls.Spells = append(polls.Spells, its.spell())
		}
	}
	return e
}

// showsLabels reports whether a metric is sent for as long as its labels are in use.
func showsLabels(m *profile.Meaning) bool { return !m.OnChange && m.Measures != profile.Cause }

// savedHistories returns those of the lines that have a state which is sent on change.
func (d *Detector) savedHistories() map[string][]stream.History {
	saved := map[string][]stream.History{}
	for line, name := range d.lines {
		past := d.histories[name]
		if past != nil && d.hasStateOnChange(line) {
			saved[name] = past
		}
	}
	return saved
}

// polledWith reports whether some polled metric of a state's line has a label with some value at present.
func (d *Detector) polledWith(state ref, name, value string) bool {
	_, o := d.bound(state)
	return slices.ContainsFunc(d.index[o.Line].refs, func(r ref) bool {
		m, its := d.bound(r)
		isPolled := r.metric != state.metric && its.Claimed && !its.onChange(m)
		return isPolled && cmp.Or(its.Source.Rest.Get(name), its.Source.Part.Get(name)) == value && !d.isRetired(r)
	})
}

func (d *Detector) isRetired(r ref) bool {
	_, s, _ := d.view(r)
	return s.Retired
}
