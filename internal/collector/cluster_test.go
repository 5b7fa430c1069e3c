package collector

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A cluster is what a bench's aggregators hold. The collector's lock guards it.
type cluster struct {
	// anchors is by position. A line that has none, and no fault, is new unless judged is set.
	anchors map[uint32][]anchor.Anchor
	judged  bool
	mended  bool // its faults have been seen to end
	// familiar says that the bench's own committee measured the anchors.
	familiar bool
}

var l3 = []uint32{3}

func troubleOf(faulty, blind []uint32) wire.ActiveFaults {
	return wire.ActiveFaults(nil).Append(1, faulty, blind)
}

func (b *bench) tell(faults wire.ActiveFaults) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.faults = func() (wire.ActiveFaults, int64) {
		return faults, b.lineTable.assignment.Schedule().LastClosed(b.now())
	}
}

// answer comes late enough for a test to have set the cluster up.
func (b *bench) answer(question wire.Anchors) {
	time.AfterFunc(500*time.Millisecond, func() {
		b.mu.Lock()
		news := b.news()
		var pack anchor.Pack
		for _, position := range question.Asked {
			line := anchor.Line{Number: position, Anchors: b.cluster.anchors[position]}
			switch blamed := slices.ContainsFunc(line.Anchors, func(a anchor.Anchor) bool { return a.Has(anchor.Blamed) }); {
			case news.Faulty.Has(position) && !blamed && !b.cluster.mended:
				line.Past = anchor.Faulty | anchor.Unexplained
			case news.Faulty.Has(position):
				line.Past = anchor.Faulty
			case !b.cluster.judged && len(line.Anchors) == 0:
				line.Past = anchor.New
			}
			if b.cluster.familiar {
				line.Past |= anchor.Familiar
			}
			pack.Add(line, math.MaxInt)
		}
		b.mu.Unlock()
		answer := question.Reply()
		answer.Lines = pack.Bytes()
		b.onAnchors(*answer)
	})
}

// answering gives L3 some anchors.
func (b *bench) answering(anchors ...anchor.Anchor) { b.store(l3, anchors) }

// keeping gives every line the same ones.
func (b *bench) keeping(anchors ...anchor.Anchor) { b.store(b.everyLine(), anchors) }

func (b *bench) store(positions []uint32, anchors []anchor.Anchor) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, position := range positions {
		b.cluster.anchors[position] = anchor.Sort(slices.Clone(anchors))
	}
}

func (b *bench) everyLine() (positions []uint32) {
	for position := range b.currentLineTable().assignment.Lines {
		positions = append(positions, uint32(position))
	}
	return positions
}

// offered returns what the collector would have the cluster store for a line.
func (b *bench) offered(position uint32) []anchor.Anchor {
	answer := b.onAnchors(wire.Anchors{Epoch: 1, Poll: true, Asked: []uint32{position, 1 << 31}})
	for _, line := range must.Get(anchor.Unpack(answer.Lines)) {
		return line.Anchors
	}
	return nil
}

// reason returns why L3 was blind in the last report.
func (b *bench) reason() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	doubt := b.memory.Doubt("L3")
	return string(doubt.Reason) + " " + doubt.Metric
}

func (b *bench) wantReason(want string) {
	b.t.Helper()
	if got := b.reason(); got != want {
		b.t.Errorf("L3 is blind for the reason %q, want %q", got, want)
	}
}

func gauge(series string, level, noise float32) anchor.Anchor {
	a := anchor.Anchor{Key: anchor.KeyOf(series), Kind: anchor.Gauge, Level: level}
	a.Sizes[anchor.Noise] = noise
	return a
}

func counter(series string, rate, noise float32) anchor.Anchor {
	a := gauge(series, rate, noise)
	a.Kind = anchor.Counter
	return a
}

func worked(series string) anchor.Anchor {
	return anchor.Anchor{Key: anchor.KeyOf(series), Marks: anchor.Worked}
}

func blamed(a anchor.Anchor, fault float32) anchor.Anchor {
	a.Marks, a.Sizes[anchor.Fault] = a.Marks|anchor.Blamed, fault
	return a
}

func marked(a anchor.Anchor, marks anchor.Marks) anchor.Anchor {
	a.Marks |= marks
	return a
}

func sized(a anchor.Anchor, size float32, which ...int) anchor.Anchor {
	for _, one := range which {
		a.Sizes[one] = size
	}
	return a
}
