package relayed

import (
	"encoding/binary"
	"math"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A Definition says what a series is.
type Definition struct {
	*feed.Subject
	*feed.Name
	// Summed says that it is the total of a delta sum, which began at zero with this series.
	Summed bool
}

// A chunk's series mostly differ only in how their lines' names end. So a definition has:
//
//	how many bytes its line shares with the last one's, up to 255, and the rest as a text
//	the number of its kind in this chunk, counted from 0
//	if that is new: its labels and its metric as texts, and its Name.OfLabels above these flags
const (
	targeted = 1 << iota
	summed
	kindFlagBits = iota
)

// A kind is a definition less its line.
type kind struct {
	labels stream.Labels
	name   feed.Name
	summed bool
}

// A definer is what a chunk's writer remembers of its definitions.
type definer struct {
	line  string
	kinds map[kind]int
}

func (w *definer) define(out []byte, d *Definition) []byte {
	shared := 0
	for shared < min(len(w.line), len(d.Line), math.MaxUint8) && w.line[shared] == d.Line[shared] {
		shared++
	}
	out, w.line = appendText(binary.AppendUvarint(out, uint64(shared)), d.Line[shared:]), d.Line
	its := kind{d.Labels, *d.Name, d.Summed}
	if number, known := w.kinds[its]; known {
		return binary.AppendUvarint(out, uint64(number))
	}
	if w.kinds == nil {
		w.kinds = map[kind]int{}
	}
	number := len(w.kinds)
	out, w.kinds[its] = binary.AppendUvarint(out, uint64(number)), number
	flags := uint64(d.OfLabels) << kindFlagBits
	if d.Targeted {
		flags |= targeted
	}
	if d.Summed {
		flags |= summed
	}
	return binary.AppendUvarint(appendText(appendText(out, string(d.Labels)), d.Metric), flags)
}

// defined is the same for its reader. The definitions that it returns share their parts.
type defined struct {
	subject *feed.Subject
	kinds   []*kind
}

func (r *reader) definition() *Definition {
	if r.subject == nil {
		r.subject = new(feed.Subject)
	}
	shared, ending, number := r.number(), r.text(), r.number()
	if number == uint64(len(r.kinds)) {
		labels, metric, flags := r.text(), r.text(), r.number()
		ofLabels := flags >> kindFlagBits
		r.malformed = r.malformed || ofLabels > uint64(len(metric))
		r.kinds = append(r.kinds, &kind{stream.Labels(labels), feed.Name{Metric: metric, OfLabels: int32(ofLabels), Targeted: flags&targeted != 0}, flags&summed != 0})
	}
	if number >= uint64(len(r.kinds)) || shared > uint64(min(len(r.subject.Line), math.MaxUint8)) {
		r.malformed = true
		return nil
	}
	its := r.kinds[number]
	if subject := (feed.Subject{Line: r.subject.Line[:shared] + ending, Labels: its.labels}); subject != *r.subject {
		r.subject = new(subject)
	}
	return &Definition{r.subject, &its.name, its.summed}
}
