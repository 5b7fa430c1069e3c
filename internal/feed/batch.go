package feed

import (
	"fmt"
	"strings"
)

// batchSize bounds how long one write holds the sink at a time.
const batchSize = 512

// A batch carries one write's samples to the sink, and tallies the rest.
type batch struct {
	sink   Sink
	naming Naming
	local  bool

	samples []Sample
	names   []byte // backs the samples' Line and Metric
	dropped [Ignored + 1]tally
	symbols [][]byte // room for those of a remote write 2.0
}

type tally struct {
	n     int
	first string
}

// series names the series with these labels, or counts its n samples as
// unnamed. The result is valid until the next call to recycle.
func (b *batch) series(ls labels, n int) (Sample, bool) {
	start := len(b.names)
	names, lineParts := ls.appendJoined(b.names, b.naming.Line, '/')
	middle := len(names)
	names, metricParts := ls.appendJoined(names, b.naming.Metric, '_')
	if lineParts < len(b.naming.Line) || metricParts == 0 {
		wanted := b.naming.Line
		if lineParts == len(wanted) {
			wanted = b.naming.Metric
		}
		b.drop(Unnamed, n, func() string {
			return fmt.Sprintf("%.80q needs the label or tag %s", ls.get(NameLabel), strings.Join(wanted, ", "))
		})
		return Sample{}, false
	}
	b.names = names
	return Sample{Line: names[start:middle], Metric: names[middle:], Series: ls.fingerprint()}, true
}

// add queues a sample made by series.
func (b *batch) add(s Sample) {
	if b.samples = append(b.samples, s); len(b.samples) == batchSize {
		b.deliver()
	}
}

// recycle frees the names once they have piled up. No result of series may be in use.
func (b *batch) recycle() {
	if len(b.names) > 16<<10 {
		b.deliver()
		b.names = b.names[:0]
	}
}

func (b *batch) deliver() {
	if len(b.samples) > 0 {
		b.sink.Take(b.samples, b.local)
		b.samples = b.samples[:0]
	}
}

// drop counts n samples. It asks for a description of the first only.
func (b *batch) drop(p Problem, n int, describe func() string) {
	if b.dropped[p].n == 0 {
		b.dropped[p].first = describe()
	}
	b.dropped[p].n += n
}

// finish delivers what is left and readies b for another write. It returns an
// error if part of this one was malformed.
func (b *batch) finish() error {
	b.deliver()
	dropped := b.dropped
	b.names, b.dropped = b.names[:0], [len(dropped)]tally{}
	for p, t := range dropped {
		if t.n > 0 {
			b.sink.Drop(Problem(p), t.n, t.first)
		}
	}
	if t := dropped[Malformed]; t.n > 0 {
		return fmt.Errorf("partial write: %d malformed and the rest taken; the first: %s", t.n, t.first)
	}
	return nil
}
