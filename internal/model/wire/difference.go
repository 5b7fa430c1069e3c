package wire

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// KindDifference is a Difference, as compressed JSON. It may answer a KindFetch whose body is a Held.
const KindDifference Kind = 29

// Held says which assignment a collector has.
type Held struct {
	Revision uint64
	// Duties are the present one and the coming one. One that is absent is zero.
	Duties [2]HeldDuty
	// Wirings has the WiringDigest of each. A collector that leaves them out gets no wiring in a difference.
	Wirings [2]uint64
}

// HeldDuty names a duty by its epoch, and has the NodesDigest of its nodes.
type HeldDuty struct{ Epoch, Nodes uint64 }

// Held describes the assignment to an aggregator.
func (a *Assignment) Held() Held {
	held := Held{Revision: a.Revision}
	for i, d := range a.Duties() {
		held.Duties[i] = HeldDuty{d.Epoch, NodesDigest(d.Nodes)}
		held.Wirings[i] = WiringDigest(d.Wiring)
	}
	return held
}

// Frame returns a whole KindFetch frame.
func (h Held) Frame() []byte {
	body, _ := binary.Append(nil, binary.BigEndian, h) // It has a fixed size.
	return Frame(KindFetch, body)
}

// DecodeHeld reads the body of a KindFetch frame. Later versions may append fields.
func DecodeHeld(body []byte) (h Held, err error) {
	if wirings := binary.Size(h.Wirings); len(body) == binary.Size(h)-wirings {
		body = slices.Concat(body, make([]byte, wirings))
	}
	_, err = binary.Decode(body, binary.BigEndian, &h)
	return h, err
}

// A Difference is an assignment, less what a collector holds already.
type Difference struct {
	// Rest is the assignment. A duty that has a ListChange lacks Lines, Addresses, AddressesSinceMS and PingLimits.
	Rest Assignment `json:"rest"`
	// Changes are for the present duty and the coming one. A duty with none is whole.
	Changes [2]*ListChange `json:"changes"`
}

// A ListChange makes a duty's lists from those of a duty that is held.
type ListChange struct {
	// Was is the held duty's epoch.
	Was uint64 `json:"was"`
	// Retired has the old positions of the lines that go, ascending.
	Retired []int `json:"retired,omitempty"`
	// Amended has the lines that stay and have other facts, by their new positions.
	Amended map[int]LineFacts `json:"amended,omitempty"`
	// Added has the lines that end the new list.
	Added []LineFacts `json:"added,omitempty"`
	// KeepsNodes says that the held duty's nodes join those that the new one names.
	KeepsNodes bool `json:"keeps_nodes,omitempty"`
	// KeepsWiring says that the lines that stay are wired as before, so the new duty has only the wiring of those Added.
	KeepsWiring bool `json:"keeps_wiring,omitempty"`
	// Names and Facts are the result's NamesDigest and FactsDigest.
	Names uint64 `json:"names"`
	Facts uint64 `json:"facts"`
}

// EncodeDifference returns the body of a KindDifference frame.
func EncodeDifference(d *Difference) ([]byte, error) { return compressJSON(d) }

// DecodeDifference reads the body of a KindDifference frame.
func DecodeDifference(body []byte) (*Difference, error) { return decompressJSON[Difference](body) }

// ErrMisfit reports a difference from some other assignment. A restored cluster uses its revisions again, for other lists.
var ErrMisfit = errors.New("the difference does not fit the assignment that is held")

// Apply returns the new assignment, and changes neither d nor held. A collector
// that ignores KindFacts has stale addresses, and so cannot check them.
func (d *Difference) Apply(held *Assignment, checkFacts bool) (*Assignment, error) {
	a := d.Rest
	if a.Next != nil {
		a.Next = new(*a.Next)
	}
	for i, duty := range a.Duties() {
		change := d.Changes[i]
		if change == nil {
			continue
		}
		was := slices.IndexFunc(held.Duties(), func(old *Duty) bool { return old.Epoch == change.Was })
		if was < 0 {
			return nil, ErrMisfit
		}
		change.fill(duty, held.Duties()[was])
		if duty.NamesDigest() != change.Names || checkFacts && duty.FactsDigest() != change.Facts {
			return nil, ErrMisfit
		}
	}
	return &a, nil
}

func (c *ListChange) fill(duty, old *Duty) {
	duty.Lines = slices.Grow(without(old.Lines, c.Retired), len(c.Added))
	duty.Addresses, duty.PingLimits = without(old.Addresses, c.Retired), without(old.PingLimits, c.Retired)
	duty.AddressesSinceMS = without(old.AddressesSinceMS, c.Retired)
	kept := len(duty.Lines)
	for _, line := range c.Added {
		duty.Lines = append(duty.Lines, line.Line)
	}
	set := func(position int, line LineFacts) {
		line.Displaced, line.SharedIP = false, false // The duty came with all of those.
		duty.SetFacts(position, line)
	}
	for position, line := range c.Amended {
		if position >= 0 && position < kept {
			set(position, line)
		}
	}
	for i, line := range c.Added {
		set(kept+i, line)
	}
	duty.Addresses, duty.PingLimits = resized(duty.Addresses, len(duty.Lines)), resized(duty.PingLimits, len(duty.Lines))
	duty.AddressesSinceMS = resized(duty.AddressesSinceMS, len(duty.Lines))
	if c.KeepsWiring {
		duty.Wiring = c.rewire(old, duty.Wiring, len(duty.Lines))
	}
	if c.KeepsNodes {
		duty.Nodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(old.Nodes, duty.Nodes))))
	}
}

// without returns a copy of a list, less the items at some ascending positions.
func without[T any](list []T, positions []int) []T {
	kept := make([]T, 0, len(list))
	for at, item := range list {
		if len(positions) > 0 && positions[0] == at {
			positions = positions[1:]
		} else {
			kept = append(kept, item)
		}
	}
	return kept
}

// resized pads a sparse list with zeros to a size, or leaves it out if it has nothing else.
func resized[T comparable](list []T, size int) []T {
	var zero T
	if !slices.ContainsFunc(list, func(item T) bool { return item != zero }) {
		return nil
	}
	return append(list, make([]T, max(0, size-len(list)))...)
}

// NodesDigest sums up a duty's Nodes.
func NodesDigest(nodes []string) uint64 { return listsDigest(nil, nodes) }

// NamesDigest sums up the duty's Lines and Nodes.
func (d *Duty) NamesDigest() uint64 { return listsDigest(nil, d.Lines, d.Nodes) }

// FactsDigest sums up the duty's Addresses and PingLimits.
func (d *Duty) FactsDigest() uint64 { return listsDigest(d.PingLimits, d.Addresses) }

// listsDigest guards against accidents only, for which 64 bits are enough: collectors trust aggregators.
func listsDigest(numbers []float64, lists ...[]string) uint64 {
	hash := sha256.New()
	out := bufio.NewWriter(hash) // A hash takes every write.
	number := func(n uint64) { _, _ = out.Write(binary.AppendUvarint(out.AvailableBuffer(), n)) }
	for _, list := range lists {
		number(uint64(len(list)))
		for _, text := range list {
			number(uint64(len(text)))
			_, _ = out.WriteString(text)
		}
	}
	for _, n := range numbers {
		number(math.Float64bits(n))
	}
	_ = out.Flush()
	return binary.BigEndian.Uint64(hash.Sum(nil))
}
