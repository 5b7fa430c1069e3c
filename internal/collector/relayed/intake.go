package relayed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// HeldValues is how many of a series' last values a relay holds. The earlier ones show whether a link has ever worked.
const HeldValues = 3

// A relay may lie, so these bound what it can cost the collector's other lines.
const (
	// mostDefined is for one connection's series, each of which takes definitionBytes besides its texts.
	mostDefined, definitionBytes = 64 << 20, 200
	// bytesASecond is some 400,000 samples, and bytesAtOnce a full queue with the series that come before it.
	bytesASecond, bytesAtOnce = 2 << 20, 64 << 20
	// batchSize bounds how long the host is held at a time.
	batchSize = 512
)

var errTooManySeries = errors.New("too many series")

func newPace() *rate.Limiter { return rate.NewLimiter(bytesASecond, bytesAtOnce) }

// An intake turns one connection's chunks into samples.
type intake struct {
	*subscription
	host  Host
	lines map[string]bool
	pace  *rate.Limiter
	// resumed says that nothing will come twice. current says that the states have been restored.
	resumed, current bool

	series map[uint64]*known
	last   *known
	// names lets series of different chunks share theirs.
	names   map[feed.Name]*feed.Name
	defined int
	// states has the held values of the series that may be sent only on change, oldest first.
	states map[*feed.Series][]feed.Sample
	// polls has the last of each other series.
	polls    map[*feed.Series]feed.Sample
	onChange map[seriesName]bool
	batch    []feed.Sample
	receipt  feed.Receipt // which nobody reads: a relay sends nothing again
}

type known struct {
	number uint64
	// next is what followed it last time, and most likely will again.
	next *known
	feed.Series
}

type seriesName struct {
	*feed.Name
	stream.Labels
}

func newIntake(host Host, sub *subscription, lines map[string]bool, pace *rate.Limiter) *intake {
	return &intake{
		subscription: sub, host: host, lines: lines, pace: pace, resumed: sub.after != 0,
		series: map[uint64]*known{}, last: new(known), names: map[feed.Name]*feed.Name{},
		states: map[*feed.Series][]feed.Sample{}, polls: map[*feed.Series]feed.Sample{}, onChange: map[seriesName]bool{},
	}
}

// read decodes a chunk into the batch, less the samples of lines that this relay may not feed. It calls flush to empty that.
func (in *intake) read(ctx context.Context, chunk []byte, flush func()) error {
	if err := in.pace.WaitN(ctx, len(chunk)); err != nil {
		return err
	}
	nanos, at := int64(0), time.Unix(0, 0)
	err := ReadChunk(chunk, func(e *Entry) {
		series := in.last.next
		if series == nil || series.number != e.Series {
			series = in.find(e)
		}
		if series == nil {
			return
		}
		if e.At != nanos {
			nanos, at = e.At, time.Unix(0, e.At)
		}
		in.last, in.batch = series, append(in.batch, feed.Sample{})
		added := &in.batch[len(in.batch)-1]
		added.Series, added.Time, added.Value, added.Word = &series.Series, at, e.Value, e.Word
		if len(in.batch) == batchSize {
			flush()
		}
	})
	flush()
	if in.defined > mostDefined { // The next connection has only those that the relay still holds.
		return errTooManySeries
	}
	return err
}

// find returns nil for a series that is not defined, or not of a line that this relay may feed.
func (in *intake) find(e *Entry) *known {
	series := in.series[e.Series]
	if d := e.Definition; series == nil && d != nil && in.lines[d.Line] {
		in.defined += definitionBytes + len(d.Line) + len(d.Labels) + len(d.Metric)
		if in.names[*d.Name] == nil {
			in.names[*d.Name] = d.Name
		}
		series = &known{number: e.Series, Series: feed.Series{Subject: d.Subject, Name: in.names[*d.Name]}}
		if d.Summed {
			series.Sum = new(stream.Sum)
		}
		in.series[e.Series] = series
	}
	in.last.next = series
	return series
}

// take passes on a KindSamples.
func (in *intake) take(ctx context.Context, body []byte) error {
	place, chunk, err := SplitSamples(body)
	if err != nil {
		return err
	}
	err = in.read(ctx, chunk, func() {
		if !in.resumed && !in.current { // An earlier run may have counted these deltas.
			in.batch = slices.DeleteFunc(in.batch, func(s feed.Sample) bool { return s.Sum != nil })
		}
		in.deliver()
	})
	if err == nil {
		in.after = place
	}
	return err
}

func (in *intake) deliver() {
	if len(in.batch) > 0 {
		in.receipt = feed.Receipt{}
		in.host.Take(in.batch, false, &in.receipt)
		in.batch = in.batch[:0]
	}
}

// hold takes a KindHeld.
func (in *intake) hold(ctx context.Context, chunk []byte) error {
	if in.current {
		return ErrMalformed
	}
	return in.read(ctx, chunk, func() {
		for _, s := range in.batch {
			if !in.isState(s.Series) {
				in.polls[s.Series] = feed.Sample{Series: s.Series, Time: s.Time, Freshness: stream.ReadBack}
			} else if len(in.states[s.Series]) < HeldValues {
				in.states[s.Series] = append(in.states[s.Series], s)
				in.defined += len(s.Word)
			}
		}
		in.batch = in.batch[:0]
	})
}

func (in *intake) isState(s *feed.Series) bool {
	name := seriesName{s.Name, s.Labels}
	onChange, asked := in.onChange[name]
	if !asked {
		onChange = in.host.OnChange(s)
		in.onChange[name] = onChange
	}
	return onChange
}

// restoreStates makes the lines' states those that the relay holds. One that it has lost stays unknown.
// It also tells the test when each other series was last polled. If the queue no longer had that poll, the verdict from before must not stand.
func (in *intake) restoreStates() {
	if in.current {
		return
	}
	now := in.host.Now()
	// Several series may give one state, so they go by their dates.
	all := slices.SortedFunc(maps.Values(in.states), func(a, b []feed.Sample) int { return a[len(a)-1].Time.Compare(b[len(b)-1].Time) })
	in.host.ForgetStates(slices.Collect(maps.Keys(in.lines)))
	for _, held := range all {
		in.batch = append(in.batch, recalled(held, now)...)
		if len(in.batch) >= batchSize {
			in.deliver()
		}
	}
	for _, poll := range in.polls {
		in.batch = append(in.batch, poll)
		if len(in.batch) >= batchSize {
			in.deliver()
		}
	}
	in.deliver()
	in.current, in.states, in.polls, in.onChange = true, nil, nil, nil
}

// recalled returns a state's held values as the test wants them. Only the newest counts as news, since the others would page for faults that are over.
// If the last to arrive was dated before it, the test is told so, and doubts the state.
func recalled(held []feed.Sample, now time.Time) []feed.Sample {
	last := held[len(held)-1]
	// One that was dated in the future was refused, and the next has ended the doubt about it.
	held = append(slices.DeleteFunc(held[:len(held)-1], func(s feed.Sample) bool { return s.Time.Sub(now) > time.Minute }), last)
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
