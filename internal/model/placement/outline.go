package placement

import (
	"errors"
	"reflect"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// An Outline is all of an epoch that merging its reports needs: the rule, the seats and each committee's line ids.
// It has no line's name or place, and not the placement key. It is sent and never stored, so it has no format number.
type Outline struct {
	// Base is the epoch that it is a difference from, or 0.
	Number, Base uint64
	Rule         fdr.Params
	Edit         Edit
	Collectors   listChange[enrolment]
	Committees   listChange[packedCommittee]
}

// enrolment is what an outline has of a collector.
type enrolment struct {
	Name    string
	Retired bool
}

type packedCommittee struct {
	// Committee has no Lines.
	Committee Committee
	Lines     []byte
}

// Outline returns the epoch's outline, for a reader that has that of base. base may be nil.
func (e *Epoch) Outline(base *Epoch) Outline {
	if base == nil || len(base.Collectors) > len(e.Collectors) || len(base.Committees) > len(e.Committees) {
		base = new(Epoch)
	}
	o := Outline{
		Number: e.Number, Base: base.Number, Rule: e.Rule, Edit: e.Edit,
		Collectors: listChange[enrolment]{len(e.Collectors), map[int]enrolment{}},
		Committees: listChange[packedCommittee]{len(e.Committees), map[int]packedCommittee{}},
	}
	for id, c := range changeOf(base.Collectors, e.Collectors, func(a, b Collector) bool { return a.Name == b.Name && a.Retired == b.Retired }).Items {
		o.Collectors.Items[id] = enrolment{c.Name, c.Retired}
	}
	for i, c := range changeOf(base.Committees, e.Committees, func(a, b Committee) bool { return reflect.DeepEqual(a, b) }).Items {
		lines := lineset.AppendPacked(nil, c.Lines)
		c.Lines = nil
		o.Committees.Items[i] = packedCommittee{c, lines}
	}
	return o
}

// Epoch returns an epoch with no inventory. held is the outline's base. If it has none, held may be any epoch or nil,
// and only saves memory: the result shares each list of lines that is the same.
func (o Outline) Epoch(held *Epoch) (*Epoch, error) {
	base := new(Epoch)
	if held == nil {
		held = base
	} else if o.Base != 0 {
		base = held
	}
	if base.Number != o.Base || !o.Collectors.fits(len(base.Collectors)) || !o.Committees.fits(len(base.Committees)) {
		return nil, errors.New("an epoch's outline does not fit its base")
	}
	e := &Epoch{Number: o.Number, Rule: o.Rule, Edit: o.Edit, Collectors: base.Collectors, Committees: resized(base.Committees, o.Committees.Length)}
	sameSeats := o.Base != 0 && len(o.Collectors.Items) == 0
	if !sameSeats {
		e.Collectors = resized(base.Collectors, o.Collectors.Length)
	}
	for id, c := range o.Collectors.Items {
		e.Collectors[id] = Collector{Name: c.Name, Retired: c.Retired}
	}
	var lines []uint32
	for i, packed := range o.Committees.Items {
		c, err := packed.Committee, error(nil)
		if lines, _, err = lineset.DecodePacked(lines, packed.Lines, topology.MaxLines); err != nil {
			return nil, err
		}
		if i < len(held.Committees) && slices.Equal(lines, held.Committees[i].Lines) {
			c.Lines = held.Committees[i].Lines
		} else {
			c.Lines = slices.Clone(lines)
		}
		sameSeats = sameSeats && slices.Equal(c.Members, e.Committees[i].Members)
		e.Committees[i] = c
	}
	if sameSeats {
		e.shareSeats(base)
	}
	return e, nil
}

func resized[T any](list []T, length int) []T {
	grown := make([]T, length)
	copy(grown, list)
	return grown
}

// search is Position for an outline. Only questions about single lines need it there, so it does without an index.
func (e *Epoch) search(line uint32) (committee int, position uint32, ok bool) {
	for c := range e.Committees {
		if at, found := slices.BinarySearch(e.Committees[c].Lines, line); found {
			return c, uint32(at), true
		}
	}
	return 0, 0, false
}
