package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Sighting is what one window says of one line.
type Sighting struct {
	Window            int64
	Alert, Blind, Off bool
	Unwatched         bool          // The line was not in the inventory.
	Undecided         bool          // It is then blind too, and any alert is late.
	E                 wire.Strength // of an alert
}

// Sightings visits the windows in [from, to), newest first, until visit returns
// false. The ids are those that one name has had. A lost window counts as
// blind, if the line was in the inventory. It decodes no list.
func (s *Store) Sightings(ids []uint32, from, to int64, visit func(Sighting) bool) error {
	head := s.Head()
	from, to = max(from, head.Oldest), min(to, head.Last+1)
	if from >= to {
		return nil
	}
	return s.read(func(r raftlog.Reader) (err error) {
		finders := make([]lineFinder, len(ids))
		for i, id := range ids {
			finders[i] = lineFinder{reader: r, line: id}
		}
		watched := s.watchedIn(r, head, ids, from)
		next, more := to-1, true
		// see visits a window. Where all lines were blind, so was this one if the epoch had it.
		see := func(sighting Sighting, allBlind bool, epoch uint64) {
			if err == nil && !sighting.Alert {
				var is bool
				is, err = watched(epoch)
				sighting.Blind, sighting.Undecided, sighting.Unwatched = is && (allBlind || sighting.Blind), is && sighting.Undecided, !is
			}
			more = err == nil && visit(sighting)
		}
		// Only lost windows lack a record, and nobody can say that a line was well in those.
		lostAbove := func(window int64, epoch uint64) {
			for ; more && next > window; next-- {
				see(Sighting{Window: next}, true, epoch)
			}
		}
		epoch := head.Current.Number // of the last record read
		scanErr := keptItems(r, streamRecords, uint64(head.Oldest), uint64(to), true, func(seq uint64, record []byte) bool {
			var stored storedRecord
			if stored, err = decodeRecord(int64(seq), record); err != nil {
				return false
			}
			epoch = stored.Epoch
			if lostAbove(max(stored.Window, from-1), epoch); !more || stored.Window < from {
				return false
			}
			sighting := Sighting{Window: stored.Window}
			for i := range finders {
				if failed := finders[i].look(stored, &sighting); errors.Is(failed, ErrLost) {
					sighting.Blind = sighting.Blind || !sighting.Alert
				} else {
					err = errors.Join(err, failed)
				}
			}
			see(sighting, stored.AllBlind, epoch)
			next = stored.Window - 1
			return more
		})
		if scanErr == nil && err == nil {
			lostAbove(from-1, epoch)
		}
		return errors.Join(scanErr, err)
	})
}

// watchedIn returns a test for whether an epoch, from that of a window on, has any of some lines. The inventory knows,
// except for epochs of 0.4.0 and earlier, and decoding those is slow.
// But a line that is active now has been ever since its id was issued, so it is enough to know how many had been.
func (s *Store) watchedIn(r raftlog.Reader, head *Head, ids []uint32, from int64) func(epoch uint64) (bool, error) {
	known := map[uint64]bool{head.Current.Number: slices.ContainsFunc(ids, head.Current.Inventory.Active)}
	lasting := len(ids) == 1 && known[head.Current.Number]
	watched := func(number uint64) (bool, error) {
		if is, found := known[number]; found {
			return is, nil
		}
		if wasActive, found := head.Current.Inventory.ActiveIn(number); found {
			return slices.ContainsFunc(ids, wasActive), nil
		}
		if issued, found := s.issued.Load(number); found && lasting {
			return ids[0] < issued.(uint32), nil
		}
		epoch, err := epochReader{r, map[uint64]*placement.Epoch{}, placement.UnmarshalWithoutFacts}.read(number)
		if err != nil {
			return false, err
		}
		s.issued.Store(number, uint32(epoch.Inventory.Len()))
		known[number] = slices.ContainsFunc(ids, epoch.Inventory.Active)
		return known[number], nil
	}
	if oldest, err := loadRecord(r, from); err == nil && lasting { // Otherwise each epoch is asked, and any fault shows there.
		if always, err := watched(oldest.Epoch); err == nil && always {
			return func(uint64) (bool, error) { return true, nil }
		}
	}
	return watched
}

// lineFinder looks for a line in stored records.
type lineFinder struct {
	reader     raftlog.Reader
	line       uint32
	blind, off searchedBase
}

// searchedBase remembers the last base of a stream that was searched for a line.
type searchedBase struct {
	window int64
	has    bool
}

func (f *lineFinder) look(stored storedRecord, into *Sighting) error {
	e, alerts, blind, err := wire.FindAlert(stored.format.packed(stored.lists), f.line)
	if err != nil {
		return fmt.Errorf("the alerts of window %d are malformed", into.Window)
	}
	if alerts {
		into.Alert, into.E = true, e
	}
	position, _, _, err := lineset.Find(blind, f.line)
	if err != nil {
		return err
	}
	if err := cmp.Or(f.search(&f.blind, streamBlind, stored.base), f.lookOff(stored, into)); err != nil {
		return err
	}
	if into.Blind = into.Blind || (position >= 0) != f.blind.has; !into.Blind && !stored.AllBlind {
		return nil
	}
	return f.lookLate(into)
}

// lookLate finds whether a blind line was undecided, and then whether it alerted late.
func (f *lineFinder) lookLate(into *Sighting) error {
	undecided, err := f.reader.Item(streamUndecided, uint64(into.Window))
	if undecided == nil {
		return err
	}
	if position, _, _, err := lineset.FindPacked(undecided, f.line); position < 0 || err != nil {
		return err
	}
	into.Undecided = true
	unchained, openErr := f.reader.Get(openListKey(into.Window))
	link, err := readLateLink(f.reader, into.Window)
	err = errors.Join(err, openErr)
	for _, late := range [][]byte{link.packed, unchained} {
		if late == nil || err != nil {
			continue
		}
		e, alerts, _, malformed := wire.FindAlert(late, f.line)
		if err = malformed; alerts {
			into.Alert, into.E = true, e
		}
	}
	return err
}

func (f *lineFinder) lookOff(stored storedRecord, into *Sighting) error {
	if stored.Link.OffLines == 0 {
		return nil
	}
	position, _, _, err := lineset.FindPacked(stored.annex, f.line)
	if err = cmp.Or(err, f.search(&f.off, streamOff, stored.offBase)); err == nil {
		into.Off = into.Off || (position >= 0) != f.off.has
	}
	return err
}

func (f *lineFinder) search(last *searchedBase, stream raftlog.Stream, base int64) error {
	if base == last.window {
		return nil
	}
	if *last = (searchedBase{}); base == 0 {
		return nil
	}
	whole, err := f.reader.Item(stream, uint64(base))
	if err != nil {
		return err
	}
	position, _, _, err := lineset.Find(whole, f.line)
	*last = searchedBase{base, position >= 0}
	return err
}
