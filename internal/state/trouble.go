package state

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/incident"
	"github.com/quorvet/quorvet/internal/ledger"
	"github.com/quorvet/quorvet/internal/lineset"
	"github.com/quorvet/quorvet/internal/wire"
)

// Trouble is how the lines stood after one window. It is safe for concurrent use.
type Trouble struct {
	window int64
	// faulty lines have alerted, and have not been seen to recover.
	faulty lineset.Bitmap
	// alerted lines did so since the reading before. Their incidents may not be committed yet.
	alerted, blind lineset.Bitmap
	// unseen lines have alerted, and been blind at each reading since. They can wait for an incident however long it takes.
	unseen  lineset.Bitmap
	notices sync.Map // [2]uint64{epoch, committee} to wire.Trouble
}

// Faulty reports whether a line has a standing fault.
func (t *Trouble) Faulty(line uint32) bool { return t.faulty.Has(line) }

// Notice returns what the members of a committee are told. The caller must not change it.
func (t *Trouble) Notice(term *Term, committee int) wire.Trouble {
	key := [2]uint64{term.Number, uint64(committee)}
	if notice, ok := t.notices.Load(key); ok {
		return notice.(wire.Trouble)
	}
	var faulty, blind []uint32
	for position, line := range term.Committees[committee].Lines {
		if t.faulty.Has(line) {
			faulty = append(faulty, uint32(position))
		}
		if t.blind.Has(line) {
			blind = append(blind, uint32(position))
		}
	}
	notice := wire.Trouble(nil).Append(term.Number, faulty, blind)
	t.notices.Store(key, notice)
	return notice
}

// lastTrouble spares the disk all but one reading a window.
type lastTrouble struct {
	sync.Mutex
	*Trouble
}

// Trouble returns how the lines stand now. The cluster must have an epoch.
func (s *Store) Trouble() (*Trouble, error) {
	s.trouble.Lock()
	defer s.trouble.Unlock()
	head, before := s.Head(), s.trouble.Trouble
	if before == nil {
		before = new(Trouble)
	} else if before.window == head.Last {
		return before, nil
	}
	now, err := view(s, func(r ledger.Reader) (*Trouble, error) { return readTrouble(r, head, before) })
	if err == nil {
		s.trouble.Trouble = now
	}
	return now, err
}

// readTrouble goes by the incidents, which keep a line for as long as it alerts
// or is blind, and leave out stray alerts. But they also take in lines that are
// only blind, and a large one lets go of its last blind lines.
func readTrouble(r ledger.Reader, head *Head, before *Trouble) (*Trouble, error) {
	members, ofFaults, err := incidentMembers(r, head)
	if err != nil {
		return nil, err
	}
	alerted, unread, err := alertedSince(r, head, before.window)
	if err != nil {
		return nil, err
	}
	t := &Trouble{window: head.Last, faulty: make(lineset.Bitmap, len(members)), unseen: make(lineset.Bitmap, len(members)), alerted: alerted}
	if t.blind, err = blindIn(r, head, head.Last); err != nil {
		return nil, err
	}
	// These were blind in the oldest window read. What they last did is not known, so the kinds of their incidents decide.
	var longBlind lineset.Bitmap
	if unread > before.window && unread >= head.First {
		if longBlind, err = blindIn(r, head, unread+1); err != nil {
			return nil, err
		}
	}
	for i := range t.faulty {
		was := word(before.faulty, i)
		t.unseen[i] = alerted[i] | word(before.unseen, i)&t.blind[i]
		t.faulty[i] = members[i]&(was|alerted[i]|word(before.alerted, i)) | was&t.blind[i] | ofFaults[i]&(t.unseen[i]|word(longBlind, i))
	}
	return t, nil
}

func word(b lineset.Bitmap, i int) uint64 {
	if i >= len(b) {
		return 0
	}
	return b[i]
}

// incidentMembers returns the lines of all live incidents, and of those that are faults.
func incidentMembers(r ledger.Reader, head *Head) (all, ofFaults lineset.Bitmap, err error) {
	size := head.Current.Inventory.Len()
	all, ofFaults = lineset.NewBitmap(size), lineset.NewBitmap(size)
	live, err := readIndexed(r, tableLive, 0, math.MaxUint64, math.MaxInt)
	for _, i := range live {
		lines, err := readLines(r, tableMembers, i.ID)
		if err != nil {
			return nil, nil, err
		}
		known, _ := slices.BinarySearch(lines, uint32(size)) // The disk may be an epoch ahead of head.
		if all.Add(lines[:known]...); i.Kind == incident.Fault {
			ofFaults.Add(lines[:known]...)
		}
	}
	return all, ofFaults, err
}

// An aggregator that has just started reads back so many windows, or so many storms.
const (
	troubleWindows = 360
	troubleStorms  = 4
)

// alertedSince returns the lines that alerted after a window, and the last window that it did not read.
func alertedSince(r ledger.Reader, head *Head, after int64) (alerted lineset.Bitmap, unread int64, err error) {
	size := head.Current.Inventory.Len()
	alerted, unread = lineset.NewBitmap(size), max(after, head.Last-troubleWindows, head.Oldest-1)
	var lines []uint32
	budget := troubleStorms * size
	scanErr := r.Items(streamRecords, uint64(unread+1), uint64(head.Last+1), true, func(window uint64, data []byte) bool {
		var stored storedRecord
		if stored, err = decodeRecord(int64(window), data); err == nil {
			lines, _, err = stored.format.lines().decode(lines, stored.lists, size)
		}
		alerted.Add(lines...)
		if budget -= len(lines); budget < 0 {
			unread = int64(window) - 1
		}
		return err == nil && budget >= 0
	})
	return alerted, unread, errors.Join(scanErr, err)
}

// blindIn returns a window's blind lines, which are all of them if it has no record.
func blindIn(r ledger.Reader, head *Head, window int64) (lineset.Bitmap, error) {
	size := head.Current.Inventory.Len()
	blind := lineset.NewBitmap(size)
	if head.Absent(window) == nil {
		record, err := readRecord(r, window, size)
		if err != nil {
			return nil, err
		}
		if blind.Add(record.Blind...); !record.AllBlind {
			return blind, nil
		}
	}
	for i := range blind {
		blind[i] = math.MaxUint64
	}
	return blind, nil
}
