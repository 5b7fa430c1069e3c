package anchor

import (
	"encoding/binary"
	"math"
)

// A Line is the anchors of one line.
type Line struct {
	// Number is the line's position in a duty, or in the log its id.
	Number uint32
	// Past is only in an aggregator's answer.
	Past    Past
	Anchors []Anchor
	// Measurers is a checksum of the committee that measured their levels, or 0. A Pack does not hold it.
	Measurers uint16
}

// Past is a set of facts about a line.
type Past uint8

const (
	// New says that the line has been blind ever since it was added, so nobody knows it better than the asker.
	New Past = 1 << iota
	// Faulty says that it has an active fault.
	Faulty
	// Unexplained says that the fault may be in any series, since none is Blamed.
	Unexplained
	// Familiar says that the asker's own committee measured the anchors, so its place explains no departure from them.
	Familiar
)

// A Pack writes lines, in ascending order, with a table of names of their own. Its zero value is empty.
type Pack struct {
	names Names
	table []byte
	lines []byte
}

// Add appends a line, unless that would take the pack over a size.
func (p *Pack) Add(line Line, most int) (added bool) {
	table := p.table
	if p.names.Add(line.Anchors) || table == nil {
		table = p.names.Encode()
	}
	lines := p.names.Append(append(binary.AppendUvarint(p.lines, uint64(line.Number)), byte(line.Past)), line.Anchors)
	if added = len(table)+len(lines) <= most; added {
		p.table, p.lines = table, lines
	}
	return added
}

// Bytes returns what Unpack reads. Nothing may be added after an Add that has failed.
func (p *Pack) Bytes() []byte { return append(p.table[:len(p.table):len(p.table)], p.lines...) }

// Unpack reads a Pack.
func Unpack(data []byte) ([]Line, error) { return new(Unpacker).Unpack(data) }

// An Unpacker reads one Pack after another into the same memory. Its zero value is ready.
type Unpacker struct {
	lines   []Line
	anchors []Anchor
}

// Unpack returns lines that hold until its next call.
func (u *Unpacker) Unpack(data []byte) ([]Line, error) {
	if len(data) == 0 {
		return nil, nil
	}
	r, lines := reader{data: data, read: u.anchors[:0]}, u.lines[:0]
	defer func() { u.lines, u.anchors = lines, r.read }()
	for names := r.names(); len(r.data) > 0; {
		line := Line{Number: uint32(r.number(math.MaxUint32)), Past: Past(r.bytes(1)[0]), Anchors: r.anchors(names)}
		if len(lines) > 0 && line.Number <= lines[len(lines)-1].Number {
			r.fail()
		}
		lines = append(lines, line)
	}
	if err := r.end(); err != nil {
		return nil, err
	}
	return lines, nil
}
