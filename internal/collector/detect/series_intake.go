package detect

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A Stream is one set of labels that a poller sends for a line's metric. The caller keeps it from one sample to the next.
type Stream struct {
	// These hold for one generation of the detector's lines and series, and a refusal for one window.
	// They come first, with the rest of what a plain sample reads.
	ref        ref
	generation int32
	refusal    Outcome

	begun               bool
	identified, revised bool // it has been, with its metric as it then was

	// fedAt is the time of its last sample that was tested, in this run.
	fedAt int64
	id    *stream.Identity
	odd   *oddities // nil for most
	// Sum is set if its values are a total that the feed has added up.
	Sum *stream.Sum

	Metric string
	Labels stream.Labels
	// OfLabels is how many bytes at the end of Metric come from labels.
	OfLabels int
	Targeted bool // see stream.Identify
}

// oddities is what a stream needs only if it is more than a number, or is not its series' source.
type oddities struct {
	wordless  bool // its metric is no state, so its text is ignored
	result    bool // a label gives its poll's result
	state     *stateLabel
	carried   []Stream // the states that are its labels
	rival     stream.Rival
	refusedIn int64 // the window of its refusal
	droppedAt int64 // when a sample of it was last dropped
	dropped   stream.Sample

	// These are its value and the source's when it last contended, if it has.
	own, source float64
	compared    bool
	hosts       hostTest
	// tookOverAt is when it last replaced a stream with other labels, while all was well.
	tookOverAt int64

	// base is added to a total that the feed has summed, once it is based.
	base  float64
	based bool
}

// Renewed returns the stream without what it has cached of a config. A summed total goes on as it was.
func (st *Stream) Renewed() Stream {
	fresh := Stream{Metric: st.Metric, OfLabels: st.OfLabels, Labels: st.Labels, Targeted: st.Targeted, Sum: st.Sum}
	if st.odd != nil && st.odd.based {
		fresh.odd = &oddities{base: st.odd.base, based: true}
	}
	return fresh
}

// Base returns what is added to the stream's values, if they are a total that the feed has summed.
func (st *Stream) Base() float64 {
	if st.odd == nil {
		return 0
	}
	return st.odd.base
}

func (st *Stream) oddities() *oddities {
	if st.odd == nil {
		st.odd = new(oddities)
	}
	return st.odd
}

// A Sample of a stream is a number, or else a word. NaN stands for one that could not be read.
type Sample struct {
	Time  time.Time
	Value float64
	Word  string
	// Arrived is when it did, by any steady clock.
	Arrived   time.Duration
	Freshness stream.Freshness
	// Follows, if set, is the later time of a sample that was sent before this one, which is read back.
	// For a bygone one it is the start of the spell that it stands for.
	Follows int64
	// held says that a relay has held it, so the test may have had it before: see read_recalled.go.
	held bool
}

// Take is Observe for a sample with labels. It decides which of the line's series the sample is of, as package stream describes.
func (d *Detector) Take(line int, st *Stream, s Sample) Outcome {
	if uint(line) >= uint(len(d.lines)) {
		return Invalid
	}
	at, refusal := nanoseconds(s.Time)
	if number := s.Word == "" && s.Freshness == stream.Fresh; number && refusal == Taken && d.TakePlain(st, at, s.Value) {
		if d.Missed(at) {
			return Delayed
		}
		return Taken
	}
	if s.Freshness == stream.Bygone {
		if refusal == Taken {
			d.noteOldPoll(line, st, min(cmp.Or(s.Follows, at), at), at)
			if s.Follows != 0 && s.Value == stream.BeganEarlier {
				d.forgetPolls(line, st.Metric, s.Follows)
			}
		}
		return Late
	}
	if !st.begun {
		d.begin(st)
	}
	result := d.takeOwn(line, st, s)
	if st.odd == nil {
		return result
	}
	if !math.IsNaN(s.Value) {
		s.Value, s.Word = 1, ""
	}
	for i := range st.odd.carried {
		if carried := d.takeOwn(line, &st.odd.carried[i], s); result == Ignored {
			result = carried
		}
	}
	return result
}

func (d *Detector) begin(st *Stream) {
	if carried := d.carriedStates(st); carried != nil {
		st.oddities().carried = carried
	}
	st.begun = true
}

func valid(v float64) bool { return math.Abs(v) <= MaxValue || math.IsInf(v, 0) }

// takeOwn takes a sample into its stream's own series.
func (d *Detector) takeOwn(line int, st *Stream, s Sample) Outcome {
	at, refusal := nanoseconds(s.Time)
	if !valid(s.Value) {
		refusal = Invalid
	}
	if math.IsNaN(s.Value) && !d.knows(st.Metric) && !d.givesOnChange(st.Metric, st.Labels) { // Its name may be as malformed as the rest.
		return Ignored
	}
	if (s.Freshness == stream.ReadBack || s.held) && !d.givesOnChange(st.Metric, st.Labels) {
		d.noteSkipped(line, st, at, s)
		if !s.held && refusal == Taken {
			d.takeSkipped(line, st, s, at)
			d.noteOldPoll(line, st, at, at)
		}
		return Late
	}
	result := d.admit(line, st, stream.Sample{Time: at, Value: s.Value}, s, refusal)
	if s.Freshness != stream.Fresh && refusal == Taken {
		d.followSkipped(line, st, s, at)
	}
	if result == Crowded && s.Word != "" {
		s.Value, _ = d.readWord(st, s.Word)
	}
	if noNews := s.held && result == Late; s.Freshness != stream.ReadBack && !noNews {
		d.noteOutcome(line, st, stream.Sample{Time: at, Value: s.Value}, result)
	}
	return result
}

// admit finds a sample's series, and reads its value. One that is already refused gets only as far as its series.
func (d *Detector) admit(line int, st *Stream, one stream.Sample, s Sample, refusal Outcome) Outcome {
	if s.Word != "" {
		var isState bool
		if one.Value, isState = d.readWord(st, s.Word); !isState {
			return Ignored
		}
	}
	if st.generation != d.generation && st.refusal != Ignored || st.refusal == Crowded && st.oddities().refusedIn != d.buffer.closed {
		st.refusal = d.locate(line, st)
		if st.generation = d.generation; st.refusal == Crowded {
			st.oddities().refusedIn = d.buffer.closed
		}
	}
	if st.refusal != Taken {
		return st.refusal
	}
	m, o := d.bound(st.ref)
	if refusal != Taken && m.config.OnChange {
		return d.takeState(line, st, stream.Sample{Time: one.Time, Value: math.NaN()}, s, refusal)
	} else if refusal != Taken {
		return refusal
	}
	if (s.Freshness != stream.Fresh || d.pastMaxAge(m, one.Time)) && !m.config.OnChange && m.config.Measures != profile.Cause {
		if _, own, _ := d.view(st.ref); own.Reach == untried && (st.odd == nil || st.odd.state == nil) {
			d.noteWorked(st.ref, one)
		}
		d.noteLateLife(st.ref, one)
		d.noteUntested(st, one)
		d.noteOldPoll(line, st, one.Time, one.Time)
		return Late
	}
	if retold := one.Time <= min(o.Source.Since, o.Source.Newest.Time); retold && showsLabels(&m.config) && o.fedBy(st) { // Its rivals' old polls are noted too, and must not seem to have run alone.
		d.noteOldPoll(line, st, one.Time, one.Time)
	}
	if st.Sum != nil {
		one.Value += d.baseOf(st, one)
	}
	var counts bool
	if one.Value, counts = m.reading(one.Value); counts && st.odd != nil && st.odd.state != nil {
		one.Value, counts = st.odd.state.read(m, o, one)
	}
	if st.odd != nil && st.odd.result && m.role != noRole && m.failure(one.Value) == 1 { // Telegraf stamps a timeout when it ends, which may be with the next poll.
		one.Time += int64(time.Millisecond)
	}
	switch {
	case !counts && m.config.OnChange && st.saysUnknown(m, one.Value) && o.Source.Newest.Time != 0: // Its last value no longer holds.
		return d.takeState(line, st, stream.Sample{Time: one.Time, Value: math.NaN()}, s, Ignored)
	case !counts:
		return Ignored
	case m.config.Measures == profile.Cause:
		return d.takeCause(line, st, one, s)
	case m.config.OnChange:
		return d.takeState(line, st, one, s, Taken)
	}
	return d.deliver(st, one, s)
}

// deliver takes the reading of a sample whose stream has a series.
func (d *Detector) deliver(st *Stream, one stream.Sample, s Sample) Outcome {
	switch m, o := d.bound(st.ref); {
	case !o.Claimed:
		return d.claim(st, one, s.Arrived)
	case m.config.OnChange && (o.fedBy(st) || st.id.SameLeaf(*o.Source.Identity) || s.held && o.recalls(m, st, one)):
		return d.feedState(st.ref, one, s.Freshness)
	case !o.fedBy(st):
		return d.contend(st, one, s.Arrived)
	}
	return d.feed(st.ref, one)
}

// baseOf returns what makes a summed total go on from its series' last. The feed's own starts from zero when the collector does.
func (d *Detector) baseOf(st *Stream, first stream.Sample) float64 {
	odd := st.oddities()
	_, o := d.bound(st.ref)
	if !odd.based && o.fedBy(st) && o.Source.Newest.Time != 0 {
		last := o.Source.Newest
		if odd.base = last.Value + math.Round(st.Sum.Rate*float64(first.Time-last.Time)) - first.Value; !st.Sum.Rated {
			d.beforeChange()
			_, s, _ := d.at(st.ref)
			s.Reader.SwitchedAt = last.Time + 1
		}
	}
	o.editRare().Summed, odd.based = true, true
	return odd.base
}

// feed puts a sample of a series' source in its window.
func (d *Detector) feed(r ref, s stream.Sample) Outcome {
	m := d.metrics[r.metric]
	if d.noteScale(MetricID(r.metric), s.Value); m.config.OnChange {
		return d.feedState(r, s, stream.Fresh)
	}
	result := d.buffer.add(uint32(r.slot), MetricID(r.metric), s.Time, s.Value)
	if result == Late {
		result = d.feedAged(r, s)
		d.noteLateLife(r, s)
	}
	o, taken := &m.bindings[r.slot], result == Taken || result == Delayed
	if taken && o.mayBeDoubled(m, s) {
		d.noteDoubled(r, o.Source.Newest, s)
	}
	if taken && s.Time >= o.Source.Newest.Time {
		if o.note(s, s.Time); m.total >= 0 {
			d.noteTotal(r, s)
		}
	} else if taken {
		m.reorderedIn = max(m.reorderedIn, d.buffer.latest.window)
	}
	return result
}

// note takes the newest sample of a series' source, which counts at some time.
func (o *binding) note(s stream.Sample, at int64) {
	if o.Source.Note(s); o.Began == 0 {
		o.Began = at
	}
	if o.Rare != nil {
		o.Rare.Unknown = false
	}
}

// locate finds the series that a stream feeds or contends for, or says why it has none.
func (d *Detector) locate(line int, st *Stream) Outcome {
	d.NoteLabels(st.Metric, st.OfLabels)
	id, tested := d.Metric(st.Metric)
	if !tested {
		if d.Ignores(st.Metric) {
			d.noteIgnored(line, st.Metric)
			return Ignored
		}
		return Crowded
	}
	if st.ref.metric = int32(id); !d.identify(line, st) {
		return Ignored
	}
	found := true
	if group := d.group(line, id, st.id.Part); d.match(st, group) {
		d.retireUnclaimed(line, st)
	} else if !d.matchUnclaimed(line, st) && !d.matchRival(st, group) && !d.matchRelabelled(line, st) {
		st.ref, found = d.open(line, id, st.id)
	}
	if !found {
		return Crowded
	}
	return Taken
}

// identify sorts a stream's labels, and reports whether its profile wants it.
func (d *Detector) identify(line int, st *Stream) (wanted bool) {
	id := MetricID(st.ref.metric)
	m, labels := d.metrics[id], st.Labels
	if !labels.Pass(m.config.Only) {
		return false
	}
	if st.identified && st.revised == m.revised {
		return true
	}
	for name, value := range st.Labels.All() {
		if m.config.GivesResult(name) {
			st.oddities().result = true
		}
		if m.role == linkState && !m.config.OnChange && profile.ShowsGNMI(name, value) {
			m = d.revise(id)
		}
		switch {
		case st.odd != nil && slices.ContainsFunc(st.odd.carried, func(c Stream) bool { return c.Metric == name }):
			labels = labels.Without(name)
		case m.config.GivesState(name, value):
			if profile.IsHealthyWord(value) && m.config.Measures == profile.Code {
				m = d.revise(id)
			}
			st.oddities().state, labels = newStateLabel(m, value), labels.Without(name)
		}
	}
	st.id, st.identified, st.revised = d.share(line, stream.Identify(labels, st.Targeted, d.config, m.config)), true, m.revised
	return true
}

// share returns a copy of an identity. Mostly the same one can serve a line's other series too, or every line.
func (d *Detector) share(line int, id stream.Identity) *stream.Identity {
	for _, r := range d.index[line].refs {
		if _, o := d.bound(r); *o.Source.Identity == id {
			return o.Source.Identity
		}
	}
	if *d.identity != id {
		d.identity = new(id)
	}
	return d.identity
}

func (o *binding) fedBy(st *Stream) bool {
	return o.Source.Identity == st.id || *o.Source.Identity == *st.id
}

// match finds the series whose source has a stream's labels.
func (d *Detector) match(st *Stream, group []ref) bool {
	for _, id := range []stream.Identity{st.id.AsTarget(), *st.id} {
		for _, r := range group {
			if _, o := d.bound(r); o.Source.Rest == id.Rest {
				st.id, st.ref = d.share(int(o.Line), id), r
				return true
			}
		}
	}
	return false
}

// matchRival finds the series that a stream may continue under other labels: the one from which no telling label parts it.
func (d *Detector) matchRival(st *Stream, group []ref) bool {
	if wanted := slices.DeleteFunc(slices.Clone(group), func(r ref) bool { return d.spare(d.view(r)) }); len(wanted) > 0 {
		group = wanted
	}
	telling := d.telling(group)
	for _, r := range group {
		if m, o := d.bound(r); o.Source.Selector(telling) == st.id.Selector(telling) && !o.onChange(m) || m.config.OnChange && st.id.SameLeaf(*o.Source.Identity) {
			st.ref = r
			return true
		}
	}
	return false
}

// A replica is not trusted to take over once its values have been far from the source's in unlikeFrom more polls than not,
// or its counter has stood still through as many of the source's rises.
const unlikeFrom, mostUnlike = 2, 8

// contend takes a sample of a stream that is not its series' source.
func (d *Detector) contend(st *Stream, one stream.Sample, arrived time.Duration) Outcome {
	odd := st.oddities()
	if d.buffer.closed != unopened && d.buffer.early(one.Time/d.buffer.length) {
		return Early
	}
	m, s, o := d.view(st.ref)
	interval, replica := time.Duration(min(s.Reader.Interval, float32(longestPeriod))), st.id.Rest == o.Source.Rest
	if !replica {
		d.noteSource(m, o)
		d.notePolls(int(o.Line), m.name, stream.Spell{Part: st.id.Part, Rest: st.id.Rest, First: one.Time, Last: one.Time})
		if o.Source.TookOverAfter(one.Time) && d.hasStateOnChange(int(o.Line)) { // A relay gives former labels' polls again, which ran beside nothing.
			return Standby
		}
	}
	if !replica && o.Source.TakesTurns(&odd.rival, one) && d.mayTakeTurn(st.ref, odd.rival.Held, one.Value) {
		odd.rival.Hold(one, arrived)
		return d.feedHeld(st)
	}
	move := d.rowMove(st, one.Value, o.Source.Offer(*st.id, &odd.rival, one, arrived, interval))
	if move == stream.TakeOver && !replica {
		if d.mayBeOtherTarget(st, one) {
			return d.splitTarget(st)
		}
		move = d.runMove(st, one)
	}
	own, source := one.Value, o.Source.Newest.Value
	switch counter := s.Reader.Counter; {
	case !replica:
	case counter && odd.compared && own > odd.own: // Totals may differ, so a counter need only show that it is not stuck.
		o.Unlike = 0
	case move != stream.Outrun:
	case counter && odd.compared && source > odd.source, s.unlike(m, own, source):
		o.Unlike = min(o.Unlike+1, mostUnlike)
	case !counter:
		o.Unlike = max(o.Unlike, 1) - 1
	}
	if replica && move == stream.Outrun && st.id.Host != "" && o.Source.Host != "" && st.id.Host != o.Source.Host && odd.parts(m, s, own, source) {
		return d.splitHosts(st)
	}
	if !odd.compared && s.Reader.Counter && s.works(m) {
		odd.hosts = hostTest{joined: true, own: own, source: source}
	}
	odd.own, odd.source, odd.compared = own, source, true
	trusted := !replica || o.Unlike < unlikeFrom || s.Retired
	switch {
	case move == stream.Split:
		return d.split(st)
	case trusted && move == stream.TakeOver, replica && (o.onChange(m) || d.followsCompanion(st)):
		return d.takeOver(st)
	case trusted && (replica || !s.unlike(m, one.Value, o.Source.Newest.Value) && !(m.limited() && m.pastLimit(one.Value) > 0)):
		o.editRare().standsUntil = one.Time + int64(interval+interval/2)
	}
	if m.role == linkState && m.failure(one.Value) > 0 {
		o.editRare().deniedAt = one.Time - int64(interval+interval/2) // A backlog has the source's last polls too, which must not pass the line.
	}
	if !replica && d.hasStateDownUnder(int(o.Line), st.id.Rest) {
		o.editRare().deniedAt = one.Time - int64(interval/2)
	}
	o.editRare().untestedUntil = one.Time + 2*(int64(interval)+d.buffer.length)
	d.forecast.void(int(o.Line))
	if !trusted {
		return Untrusted
	}
	return Standby
}

// hasStateDownUnder reports whether a line has a link that is down under a rival's labels. It passes for an unused port until that has taken over.
func (d *Detector) hasStateDownUnder(line int, rest stream.Labels) bool {
	return slices.ContainsFunc(d.index[line].refs, func(r ref) bool {
		m, o := d.bound(r)
		isItsLink := o.sibling && o.onChange(m) && o.Source.Rest == rest && m.role == linkState
		return isItsLink && m.failure(o.Source.Newest.Value) > 0
	})
}

// unlike reports whether two pollers' readings are so far apart that the series' baseline cannot serve both.
func (s *series) unlike(m *metric, a, b float64) bool {
	return m.role == noRole && !s.Reader.Counter && !m.errors() && s.Baseline.Age >= seeds && a != b && s.apart(m, a, b)
}

// apart reports whether two levels differ by more than the series' noise and tolerance.
func (s *series) apart(m *metric, a, b float64) bool {
	y := s.lastReference(m)
	return math.Abs(a-b) > max(y.bound, min(y.tolerance[high], y.tolerance[low]))+y.least
}

// takeOver makes a rival its series' source.
func (d *Detector) takeOver(st *Stream) Outcome {
	odd := st.oddities()
	d.beforeChange()
	_, s, o := d.at(st.ref)
	if o.Unlike >= unlikeFrom && s.Retired { // Its line was accepted without the first poller.
		s.forgetBaseline()
	}
	if st.id.Rest != o.Source.Rest && s.Reader.Interval > 0 {
		o.Source.Former = o.Source.Identity
	}
	d.unmarkSource(st.ref)
	odd.rival.Held = slices.DeleteFunc(odd.rival.Held, func(one stream.Sample) bool { return one.Time <= o.Source.Newest.Time })
	if st.id.Rest != o.Source.Rest && len(odd.rival.Held) > 0 {
		o.Source.Since = odd.rival.Held[0].Time
	}
	o.Source.Identity, o.Unlike, s.Reader.SwitchedAt = st.id, 0, o.Source.Newest.Time+1
	d.rename(int(o.Line), MetricID(st.ref.metric), st.id.Part)
	result := d.release(st)
	if o.Source.Former != nil {
		d.bequeathAtOnce(st.ref)
	}
	return result
}

// split gives a rival a series of its own.
func (d *Detector) split(st *Stream) Outcome {
	_, o := d.bound(st.ref)
	line, id, old := int(o.Line), MetricID(st.ref.metric), st.ref
	r, opened := d.open(line, id, st.id)
	if !opened {
		st.refusal, st.oddities().refusedIn = Crowded, d.buffer.closed
		return Crowded
	}
	st.ref = r
	if _, o := d.bound(old); o.Source.Former != nil && o.Source.Former.Rest == st.id.Rest { // It had only paused.
		_, fresh := d.bound(r)
		fresh.Source, o.Source = stream.Source{Identity: o.Source.Identity}, stream.Source{Identity: st.id, Newest: o.Source.Newest, Since: o.Source.Newest.Time + 1}
		_, s, _ := d.at(old)
		st.ref, s.Reader.SwitchedAt = old, o.Source.Newest.Time+1
		d.rename(line, id, st.id.Part)
	}
	return d.release(st)
}

// release feeds a series what its new source has held back.
func (d *Detector) release(st *Stream) Outcome {
	result := d.feedHeld(st)
	if st.odd.rival = (stream.Rival{}); reflect.ValueOf(st.odd).Elem().IsZero() {
		st.odd = nil
	}
	return result
}

func (d *Detector) feedHeld(st *Stream) (result Outcome) {
	odd := st.oddities()
	for _, one := range odd.rival.Held {
		result = d.feed(st.ref, one)
	}
	odd.rival.Held = odd.rival.Held[:0]
	return result
}
