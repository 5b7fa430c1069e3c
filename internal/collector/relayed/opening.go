package relayed

import (
	"cmp"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

const (
	// HeldValues is how many of a series' last values a relay holds. The earlier ones show whether a link has ever worked.
	HeldValues = 3
	// FarAhead is how far in the future a sample must be dated for a collector to refuse it.
	FarAhead = 5 * time.Minute
	// longestDelay is how late a sample may be, and still be tested at its own time.
	longestDelay = time.Minute
	// longestWord is more than any feed passes on.
	longestWord = 256
)

// An opening is what a connection has said so far of the present.
type opening struct {
	// after is the place up to which earlier connections have read, or 0 in the first of a run.
	after uint64
	// reconfigured says that other series may be states than at the last opening.
	reconfigured bool
	// listed has the lines that the relay takes the stream to have. It is nil for a relay of 0.7.0, which does not say.
	listed, crowded map[string]bool
	// states has the series that may be sent only on change, and stated their lines.
	states map[*known]*heldState
	stated map[string]bool
	// polls has the newest sample of each other series, where the host has not had that.
	polls    map[*known]feed.Sample
	onChange map[seriesName]bool
}

type heldState struct {
	*known
	// The last of samples is the last that arrived, and last stands for it.
	samples  []feed.Sample
	last     reading
	replaced bool
}

// A reading stands for a sample, so that two can be compared.
type reading struct {
	at   int64
	bits uint64
}

var wordSeed = maphash.MakeSeed()

func readingOf(e *Entry) reading {
	if e.Word != "" {
		return reading{e.At, maphash.String(wordSeed, e.Word)}
	}
	return reading{e.At, math.Float64bits(e.Value)}
}

type seriesName struct {
	feed.Name
	stream.Labels
}

// A Recalled is a state's held value. The newest of its series is Stale, and any other ReadBack.
type Recalled struct {
	feed.Sample
	// Replaced says that the series seems to go on under other labels.
	Replaced bool
}

func newOpening(after uint64, reconfigured bool) *opening {
	return &opening{
		after: after, reconfigured: reconfigured, stated: map[string]bool{},
		crowded: map[string]bool{}, states: map[*known]*heldState{}, polls: map[*known]feed.Sample{}, onChange: map[seriesName]bool{},
	}
}

func (in *intake) isState(s *known) bool {
	name := seriesName{*s.Name, s.Labels}
	onChange, asked := in.opening.onChange[name]
	if !asked {
		onChange = in.host.OnChange(&s.Series)
		in.opening.onChange[name] = onChange
	}
	return onChange
}

// hold takes a KindHeld or a KindReplaced.
func (in *intake) hold(chunk []byte, replaced bool) error {
	o := in.opening
	return ReadChunk(chunk, func(e *Entry) {
		series := in.last
		if series.number != e.Series || !series.held {
			series = in.find(e)
		}
		if series == nil {
			return
		}
		if !series.held && in.isState(series) {
			o.states[series], o.stated[series.Line] = &heldState{known: series}, true
		}
		in.last, series.held = series, true
		if state := o.states[series]; state != nil {
			state.replaced = replaced
			state.add(e)
		} else if at := time.Unix(0, e.At); e.At > series.had.at && at.After(o.polls[series].Time) {
			word := strings.Clone(e.Word[:min(len(e.Word), longestWord)])
			o.polls[series] = feed.Sample{Series: &series.Series, Time: at, Value: e.Value, Word: word, Freshness: stream.ReadBack}
		}
	})
}

// add keeps the newest few.
func (s *heldState) add(e *Entry) {
	if len(s.samples) == 2*HeldValues {
		slices.SortStableFunc(s.samples, func(a, b feed.Sample) int { return a.Time.Compare(b.Time) })
		s.samples = slices.Delete(s.samples, 0, 1)
	}
	word := e.Word[:min(len(e.Word), longestWord)]
	s.samples, s.last = append(s.samples, feed.Sample{Series: &s.Series, Time: time.Unix(0, e.At), Value: e.Value, Word: strings.Clone(word)}), readingOf(e)
}

// list takes a KindLines.
func (in *intake) list(body []byte) error {
	o := in.opening
	if o.listed == nil {
		o.listed = make(map[string]bool, len(in.lines))
	}
	return in.readNames(body, o.listed)
}

// readNames adds to a set those of a frame's lines that the relay may feed.
func (in *intake) readNames(body []byte, to map[string]bool) error {
	r := reader{rest: body}
	for len(r.rest) > 0 {
		if name := r.text(); in.lines[name] {
			to[name] = true
		}
	}
	if r.malformed {
		return ErrMalformed
	}
	return nil
}

// tellOfSpells takes a KindSpells.
func (in *intake) tellOfSpells(chunk []byte) error {
	first, entries := Entry{}, 0
	err := ReadChunk(chunk, func(e *Entry) {
		entries++
		if entries%2 == 1 {
			first = *e
		} else if series := in.find(e); series != nil && in.opening.stated[series.Line] {
			in.batch = append(in.batch, feed.Sample{Series: &series.Series, Time: time.Unix(0, e.At), Value: first.Value, Freshness: stream.Bygone, Follows: first.At})
		}
		if len(in.batch) >= batchSize {
			in.deliver()
		}
	})
	in.deliver()
	return err
}

// wantsQueued reports whether a sample from before the connection is to be tested. An earlier run may have had it already.
// A delta would then count twice, and an old state would pass for a sign of life. The held values stand for the state.
func (in *intake) wantsQueued(series *known, e *Entry) bool {
	if in.opening.after != 0 {
		return true
	}
	return series.Sum == nil && (in.opening.states[series] == nil || in.host.Now().Sub(time.Unix(0, e.At)) < longestDelay)
}

// restore ends the opening. It leaves alone each line whose states the host has had just as the relay holds them.
func (in *intake) restore() {
	o := in.opening
	differing := map[string]bool{}
	for line := range in.lines {
		if o.reconfigured || in.lacking[line] != 0 {
			differing[line] = true
		}
	}
	for _, gone := range in.dropUnheld() {
		if in.lines[gone.Line] && in.isState(gone) {
			differing[gone.Line] = true
		}
	}
	byLine := map[string][]*heldState{}
	for series, state := range o.states {
		byLine[series.Line] = append(byLine[series.Line], state)
		if series.had != state.last || series.replaced != state.replaced {
			differing[series.Line], series.had, series.replaced = true, state.last, state.replaced
		}
	}
	in.restoreStates(slices.Sorted(maps.Keys(differing)), byLine)
	in.tellOfPolls()

	clear(in.lacking)
	for line := range in.lines {
		if o.crowded[line] {
			in.lacking[line] = crowded
		} else if o.listed != nil && !o.listed[line] {
			in.lacking[line] = unlisted
		}
	}
	in.opening, in.lackingChanged = nil, true
}

func (in *intake) restoreStates(lines []string, byLine map[string][]*heldState) {
	now, from := in.host.Now(), 0
	var batch []Recalled
	for i, line := range lines {
		states := byLine[line]
		slices.SortFunc(states, (*heldState).compare)
		for _, state := range states {
			for _, sample := range recalled(state.samples, now) {
				batch = append(batch, Recalled{sample, state.replaced})
			}
		}
		if len(batch) >= batchSize || i == len(lines)-1 {
			in.host.RestoreStates(lines[from:i+1], batch)
			batch, from = batch[:0], i+1
		}
	}
}

// compare orders a line's series. Several may give one state, so they go by their dates. One that has been replaced needs its successor first.
func (s *heldState) compare(other *heldState) int {
	switch {
	case s.replaced && !other.replaced:
		return 1
	case other.replaced && !s.replaced:
		return -1
	}
	return cmp.Or(cmp.Compare(s.last.at, other.last.at), cmp.Compare(s.number, other.number))
}

// tellOfPolls gives each series' last poll, if the queue no longer had that. The verdict from before must not stand.
func (in *intake) tellOfPolls() {
	for series, poll := range in.opening.polls {
		if poll.Time.UnixNano() > series.had.at {
			in.batch = append(in.batch, poll)
		}
		if len(in.batch) >= batchSize {
			in.deliver()
		}
	}
	in.deliver()
}

// recalled returns a state's held values as the test wants them. Only the newest can be news, since the others would page for faults that are over.
// If the last to arrive was dated before it, the test is told so, and doubts the state.
func recalled(held []feed.Sample, now time.Time) []feed.Sample {
	last := held[len(held)-1]
	// One that was dated in the future was refused, and the next has ended the doubt about it.
	held = append(slices.DeleteFunc(held[:len(held)-1], func(s feed.Sample) bool { return s.Time.Sub(now) > FarAhead }), last)
	slices.Reverse(held)
	slices.SortStableFunc(held, func(a, b feed.Sample) int { return cmp.Compare(b.Time.UnixNano(), a.Time.UnixNano()) })
	for i := range held {
		held[i].Freshness = stream.ReadBack
	}
	held[0].Freshness = stream.Stale
	if last.Time.Before(held[0].Time) {
		last.Freshness, last.Follows = stream.ReadBack, held[0].Time.UnixNano()
		held = append(held, last)
	}
	return held
}
