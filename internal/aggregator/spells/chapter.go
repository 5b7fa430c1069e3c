// Package spells reports how long lines were healthy, faulty, unmeasured, silenced and off.
//
// A spell is a run of windows in which a line was faulty, blind or off. The leader condenses final
// windows into chapters of spells, an hour or less each, and commits them (keep.go). A report adds up
// the chapters of its period (count.go, tally.go). Where none is stored, as for the newest windows,
// it writes one for itself in the same way. So the answer does not depend on which are stored.
//
// A report has the lines that were in the inventory at some time of its period, or those of the next window if none of the
// period's is on record. The time before a line was added counts at its first place, and the time after it was retired at
// its last. Both are unmeasured, as are expired windows and the future. No silence counts before the oldest window that is kept.
package spells

import (
	"encoding/binary"
	"errors"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// A chapter is chapterFormat, its first window, its number of windows, and two lists of entries, the first after its
// length in bytes. Numbers are varints, and windows count from the chapter's first.
//
//	events  In order of time: a window and allBlind; or a window, retired and a line; or a window, placed, a line and a place.
//	spells  A condition, a first window, a number of windows, and the packed set of the lines that had just that spell.
//
// A spell that goes on is cut at the chapter's end, so that each chapter can be read and expire alone.
// Format 1 is the same, and has no spell that is off.
const chapterFormat = 2

// The kinds of event.
const (
	allBlind = iota
	retired
	placed // The line is new, or has moved.
)

// A condition is what a line was during a spell.
type condition byte

const (
	faulty condition = iota
	blind
	off
	conditions
)

var errChapter = errors.New("spells are stored in an unknown format: run a newer quorvet")

// A chapter covers the windows [from, to).
type chapter struct {
	from, to       int64
	events, spells []byte
}

func appendNumbers(data []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		data = binary.AppendUvarint(data, uint64(n))
	}
	return data
}

func (c chapter) encode() []byte {
	data := appendNumbers([]byte{chapterFormat}, c.from, c.to-c.from, int64(len(c.events)))
	return append(append(data, c.events...), c.spells...)
}

func decodeChapter(data []byte) (chapter, error) {
	d := decoder{rest: data}
	format, from, windows, events := d.number(), d.number(), d.number(), d.number()
	if d.err != nil || format < 1 || format > chapterFormat || uint64(events) > uint64(len(d.rest)) {
		return chapter{}, errChapter
	}
	return chapter{from, from + windows, d.rest[:events], d.rest[events:]}, nil
}

// A decoder is empty after its first error.
type decoder struct {
	rest []byte
	set  lineset.Set
	err  error
}

func (d *decoder) number() int64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.rest, d.err = nil, errChapter
		return 0
	}
	d.rest = d.rest[size:]
	return int64(n)
}

// lines returns a set that lasts until the next call.
func (d *decoder) lines() lineset.Set {
	d.set, d.rest, d.err = d.set[:0].AppendDecoded(d.rest, topology.MaxLines)
	if d.err != nil {
		d.set, d.rest = nil, nil
	}
	return d.set
}
