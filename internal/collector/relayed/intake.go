package relayed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A relay may lie, so these bound what it can cost the collector's other lines.
const (
	// mostDefined is for one stream's series, each of which takes definitionBytes besides its texts. That is about a million.
	// Past it, only the lines with less than an even share of it get more.
	mostDefined, definitionBytes = 320 << 20, 256
	// mostAdded is what one connection may add to those that it began with. Only the next says which of them the relay has dropped.
	mostAdded = 64 << 20
	// bytesASecond is some 400,000 samples, and bytesAtOnce a full queue with the series that come before it.
	bytesASecond, bytesAtOnce = 2 << 20, 64 << 20
	// heldDiscount lets the held values come that much faster. Few of them are tested, and every edit brings them all.
	heldDiscount = 8
	// crowdedFor is how long a connection lasts in which a line has had no room.
	crowdedFor = time.Minute
	// batchSize bounds how long the host is held at a time.
	batchSize = 512
)

var errManyAdded = errors.New("many of its series are new")

// An intake turns a stream's chunks into samples. It outlasts the connections, and so does all that the host keeps with its series.
type intake struct {
	host  Host
	pace  *rate.Limiter
	lines map[string]bool
	// after is its place in the stream.
	after uint64
	// opening is nil once the present connection has restored the states.
	opening *opening
	begun   time.Time
	// lacking is for the subscription's, which does not have it yet if lackingChanged is set.
	lacking        map[string]lack
	lackingChanged bool

	series map[uint64]*known
	last   *known
	// names lets series of different chunks share theirs.
	names map[feed.Name]*feed.Name
	// defined is what the series take, and byLine that of each line. opened is what they took as the connection's opening ended.
	defined, opened, room int
	byLine                map[string]int
	// refused is a line that had no room for a series, if the present connection has met one.
	refused        string
	refusalWarning rate.Sometimes

	batch   []feed.Sample
	receipt feed.Receipt // which nobody reads: a relay sends nothing again
}

type known struct {
	number uint64
	// next is what followed it last time, and most likely will again.
	next *known
	// had is the last of its samples that the host was given.
	had reading
	feed.Series
	// held says that the relay has listed it in the present connection's opening.
	held bool
	// replaced is what the relay last said of it.
	replaced bool
}

func (k *known) size() int { return definitionBytes + len(k.Line) + len(k.Labels) + len(k.Metric) }

func newIntake(host Host) *intake {
	return &intake{
		host: host, pace: rate.NewLimiter(bytesASecond, bytesAtOnce), room: mostDefined, refusalWarning: rate.Sometimes{Interval: 10 * time.Minute},
		series: map[uint64]*known{}, last: new(known), names: map[feed.Name]*feed.Name{}, byLine: map[string]int{},
	}
}

// begin readies it for a connection.
func (in *intake) begin(lines map[string]bool, lacking map[string]lack, reconfigured bool) {
	in.lines, in.lacking, in.lackingChanged, in.refused = lines, lacking, false, ""
	for _, series := range in.series {
		series.held, series.next = false, nil
	}
	in.opening, in.begun = newOpening(in.after, reconfigured), time.Now()
}

// frame takes any but a KindPing.
func (in *intake) frame(ctx context.Context, kind wire.Kind, body []byte) error {
	cost := len(body)
	if kind != KindSamples {
		cost /= heldDiscount
	}
	if err := in.pace.WaitN(ctx, cost); err != nil {
		return err
	}
	switch {
	case kind == KindSamples:
		return in.take(body)
	case in.opening == nil:
		return fmt.Errorf("a frame of kind %d after the held values", kind)
	case kind == KindHeld, kind == KindReplaced:
		return in.hold(body, kind == KindReplaced)
	case kind == KindSpells:
		return in.tellOfSpells(body)
	case kind == KindLines:
		return in.list(body)
	case kind == KindCrowded:
		return in.readNames(body, in.opening.crowded)
	case kind == KindHeldEnd:
		in.restore()
		return nil
	}
	return fmt.Errorf("a frame of unknown kind %d", kind)
}

// take passes on a KindSamples, less the samples of lines that this relay may not feed.
func (in *intake) take(body []byte) error {
	place, chunk, err := SplitSamples(body)
	if err != nil {
		return err
	}
	if in.opening != nil && place <= in.opening.after { // The host has had these. They only bring the held values up to date.
		return in.hold(chunk, false)
	}
	nanos, at := int64(0), time.Unix(0, 0)
	err = ReadChunk(chunk, func(e *Entry) {
		series := in.last.next
		if series == nil || series.number != e.Series {
			series = in.find(e)
		}
		if series == nil || in.opening != nil && !in.wantsQueued(series, e) {
			return
		}
		if e.At != nanos {
			nanos, at = e.At, time.Unix(0, e.At)
		}
		series.had = readingOf(e)
		in.last, in.batch = series, append(in.batch, feed.Sample{})
		added := &in.batch[len(in.batch)-1]
		added.Series, added.Time, added.Value, added.Word = &series.Series, at, e.Value, e.Word
		if len(in.batch) == batchSize {
			in.deliver()
		}
	})
	in.deliver()
	if err != nil {
		return err
	}
	in.after = place
	if in.opening == nil && in.needsOpening() {
		return errManyAdded
	}
	return nil
}

// needsOpening reports whether it is time to learn which series the relay has dropped.
func (in *intake) needsOpening() bool {
	return in.defined-in.opened > max(mostAdded, in.opened/2) || in.refused != "" && time.Since(in.begun) > crowdedFor
}

// find returns nil for a series that is not defined, or not of a line that this relay may feed.
func (in *intake) find(e *Entry) *known {
	series := in.series[e.Series]
	if series == nil && e.Definition != nil && in.lines[e.Definition.Line] {
		series = in.define(e.Series, e.Definition)
	}
	if series == nil || in.opening != nil && !in.lines[series.Line] {
		return nil
	}
	in.last.next = series
	return series
}

// define returns nil if there is no room. The line may then not be called healthy, until a connection has found room for all its series.
func (in *intake) define(number uint64, d *Definition) *known {
	if in.defined >= in.room && in.byLine[d.Line] >= in.room/len(in.lines) {
		in.refuse(d.Line)
		return nil
	}
	if in.names[*d.Name] == nil {
		in.names[*d.Name] = d.Name
	}
	series := &known{number: number, Series: feed.Series{Subject: d.Subject, Name: in.names[*d.Name]}}
	if d.Summed {
		series.Sum = new(stream.Sum)
	}
	in.series[number] = series
	in.defined += series.size()
	in.byLine[d.Line] += series.size()
	return series
}

func (in *intake) refuse(line string) {
	in.refused = line
	if in.opening != nil {
		in.opening.crowded[line] = true
	} else if in.lacking[line] != crowded {
		in.lacking[line], in.lackingChanged = crowded, true
	}
}

// dropUnheld forgets the series that the opening did not list, and returns them.
func (in *intake) dropUnheld() (gone []*known) {
	in.last = new(known)
	for number, series := range in.series {
		if !series.held {
			gone = append(gone, series)
			delete(in.series, number)
			in.defined -= series.size()
			in.byLine[series.Line] -= series.size()
		}
		series.next = nil
	}
	maps.DeleteFunc(in.byLine, func(_ string, size int) bool { return size == 0 })
	clear(in.names)
	in.opened = in.defined
	return gone
}

func (in *intake) deliver() {
	if len(in.batch) > 0 {
		in.receipt = feed.Receipt{}
		in.host.Take(in.batch, false, &in.receipt)
		in.batch = in.batch[:0]
	}
}
