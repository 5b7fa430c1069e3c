package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/varints"
)

// Postings are what one encoded epoch says of who watches which line. They have no names or places, so they take a small part
// of an epoch's memory. Those of a difference have only what it changes, and the rest is as in its base.
type Postings struct {
	// Base is 0 for a whole epoch.
	Base    uint64
	members map[int][]uint32
	// runs ascend. Each lasts until the next, and the last is unstated.
	runs []homeRun
}

// A homeRun is consecutive lines with one home: a committee, nowhere or unstatedHome.
type homeRun struct{ first, home uint32 }

const unstatedHome = nowhere - 1

// ReadPostings reads an encoded epoch, whether it is whole or a difference.
func ReadPostings(data []byte) (*Postings, error) {
	p := &Postings{Base: BaseOf(data), members: map[int][]uint32{}, runs: []homeRun{{0, unstatedHome}}}
	read := p.readDifference
	if p.Base == 0 {
		read = p.readWhole
	}
	if err := read(data); err != nil {
		return nil, fmt.Errorf("damaged epoch: %w", err)
	}
	return p, nil
}

// Home returns a line's committee, or -1 if it has none. Unless that is stated, the base has the answer.
func (p *Postings) Home(line uint32) (committee int, stated bool) {
	next, _ := slices.BinarySearchFunc(p.runs, line+1, func(r homeRun, first uint32) int { return cmp.Compare(r.first, first) })
	home := p.runs[next-1].home
	if home >= unstatedHome {
		return -1, home == nowhere || p.Base == 0
	}
	return int(home), true
}

// Members does the same for a committee's members.
func (p *Postings) Members(committee int) (members []uint32, stated bool) {
	members, stated = p.members[committee]
	return members, stated || p.Base == 0
}

// post takes lines in ascending order.
func (p *Postings) post(line, home uint32) {
	if last := len(p.runs) - 1; p.runs[last].first == line {
		p.runs = p.runs[:last]
	}
	if len(p.runs) == 0 || p.runs[len(p.runs)-1].home != home {
		p.runs = append(p.runs, homeRun{line, home})
	}
	p.runs = append(p.runs, homeRun{line + 1, unstatedHome})
}

func (p *Postings) readWhole(data []byte) error {
	if _, err := versionOf(data); err != nil {
		return err
	}
	e, d, err := openWhole(data[len(epochMagic)+1:])
	if err != nil {
		return err
	}
	for c, committee := range e.Committees {
		p.members[c] = committee.Members
	}
	topology.SkipPlaces(d)
	lengths := d.Take(d.Count())
	d.Skip(sum(lengths, func(length byte) int { return int(length) }))
	for range lengths {
		d.Number(2 * topology.MaxLines) // The step to its place.
	}
	for line := range lengths {
		p.post(uint32(line), uint32(d.Number(len(e.Committees)))-1)
	}
	if d.Failed() {
		return varints.ErrMalformed
	}
	return nil
}

func (p *Postings) readDifference(data []byte) error {
	header, d, err := openDifference(data)
	if err != nil {
		return err
	}
	for c, committee := range header.Committees.Items {
		p.members[c] = committee.Members
	}
	d.Skip(len(Key{}))
	topology.SkipPlaces(d)
	d.SkipTexts(d.Count())
	var line uint32
	for range d.Count() {
		line += uint32(d.Number(topology.MaxLines))
		p.post(line, uint32(d.Number(header.Committees.Length))-1)
		d.Number(2 * topology.MaxLines) // The step to its place.
	}
	return d.End()
}
