package state

import (
	"errors"
	"fmt"

	"github.com/quorvet/quorvet/internal/ledger"
	"github.com/quorvet/quorvet/internal/lineset"
	"github.com/quorvet/quorvet/internal/wire"
)

// Sighting is what one window says of one line.
type Sighting struct {
	Window       int64
	Alert, Blind bool
	E            wire.Strength // of an alert
}

// Sightings visits the windows in [from, to), newest first, until visit returns
// false. The ids are those that one name has had. A lost window counts as
// blind. It decodes no list.
func (s *Store) Sightings(ids []uint32, from, to int64, visit func(Sighting) bool) error {
	head := s.Head()
	from, to = max(from, head.Oldest), min(to, head.Last+1)
	if from >= to {
		return nil
	}
	return s.read(func(r ledger.Reader) (err error) {
		finders := make([]lineFinder, len(ids))
		for i, id := range ids {
			finders[i] = lineFinder{reader: r, line: id}
		}
		next, more := to-1, true
		// Only lost windows lack a record, and nobody can say that a line was well in those.
		lostAbove := func(window int64) bool {
			for ; more && next > window; next-- {
				more = head.Absent(next) == nil || visit(Sighting{Window: next, Blind: true})
			}
			return more
		}
		scanErr := r.Items(streamRecords, uint64(from), uint64(to), true, func(seq uint64, record []byte) bool {
			if !lostAbove(int64(seq)) {
				return false
			}
			sighting := Sighting{Window: int64(seq)}
			for i := range finders {
				err = errors.Join(err, finders[i].look(record, &sighting))
			}
			more = err == nil && visit(sighting)
			return more
		})
		if scanErr == nil {
			lostAbove(from - 1)
		}
		return errors.Join(scanErr, err)
	})
}

// lineFinder looks for a line in stored records. It remembers the last base of blind lines that it searched.
type lineFinder struct {
	reader ledger.Reader
	line   uint32
	base   int64
	inBase bool
}

func (f *lineFinder) look(record []byte, into *Sighting) error {
	stored, err := decodeRecord(into.Window, record)
	if err != nil {
		return err
	}
	position, alerts, lists, err := stored.format.lines().find(stored.lists, f.line)
	if err != nil || len(lists) < alerts {
		return fmt.Errorf("the alerts of window %d are malformed", into.Window)
	}
	if position >= 0 {
		into.Alert, into.E = true, wire.Strength(lists[position])
	}
	if position, _, _, err = lineset.Find(lists[alerts:], f.line); err != nil {
		return err
	}
	if err := f.useBase(stored.base); err != nil {
		return err
	}
	into.Blind = into.Blind || stored.AllBlind || (position >= 0) != f.inBase
	return nil
}

func (f *lineFinder) useBase(base int64) error {
	if base == f.base {
		return nil
	}
	if f.base, f.inBase = base, false; base == 0 {
		return nil
	}
	whole, err := f.reader.Item(streamBlind, uint64(base))
	if err != nil {
		return err
	}
	position, _, _, err := lineset.Find(whole, f.line)
	f.inBase = position >= 0
	return err
}
