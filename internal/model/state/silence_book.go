package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// A silenceBook follows tableSilences, so that nobody need decode the table to find the few rows that matter.
// It holds the silences that can still bear on an incident, and only the times of the others.
//
// Readers share its entries. So a change may append to them, but otherwise makes a copy.
type silenceBook struct {
	entries []silenceEntry // by id
	// revision changes with the silences. It is of this process alone.
	revision uint64
	// firstLapse is no later than that of any entry that holds its silence.
	firstLapse int64
}

// A silenceEntry has its times in Unix microseconds.
type silenceEntry struct {
	id                  uint64
	begins, end, lapses int64
	lifted              bool
	held                *incident.Silence // nil once it is long over
}

func entryOf(s incident.Silence) silenceEntry {
	begins, _ := s.Span()
	return silenceEntry{id: s.ID, begins: begins.UnixMicro(), end: s.End().UnixMicro(), lapses: s.Lapses().UnixMicro(), lifted: s.Lifted != nil, held: &s}
}

func (e silenceEntry) over(now time.Time) bool { return e.lifted || now.UnixMicro() >= e.end }

// read returns nil if the silence has expired since the entry was published. The result must not be changed.
func (e silenceEntry) read(r raftlog.Reader) (s *incident.Silence, err error) {
	if e.held != nil {
		return e.held, nil
	}
	err = load(r, tableSilences.key(e.id), &s)
	return s, err
}

// silenceHorizon is the time before which a silence must have lapsed to be long over. It leaves a tracker room to lag.
func (h *Head) silenceHorizon() int64 {
	return h.Schedule.End(h.Last - 2*incident.SilenceMemory).UnixMicro()
}

func (b *silenceBook) load(r raftlog.Reader, horizon int64) error {
	*b = silenceBook{revision: b.revision + 1, firstLapse: horizon}
	return tableSilences.scan(r, 0, math.MaxUint64, false, func(_ uint64, value []byte) (bool, error) {
		var s incident.Silence
		err := decodeRow(value, &s)
		entry := entryOf(s)
		if entry.lapses < horizon {
			entry.held = nil
		}
		b.entries = append(b.entries, entry)
		return true, err
	})
}

func (b *silenceBook) find(id uint64) (at int, found bool) {
	return slices.BinarySearchFunc(b.entries, id, func(e silenceEntry, id uint64) int { return cmp.Compare(e.id, id) })
}

// put adds or replaces a silence.
func (b *silenceBook) put(s incident.Silence) {
	entry := entryOf(s)
	b.revision++
	b.firstLapse = min(b.firstLapse, entry.lapses)
	at, found := b.find(s.ID)
	switch {
	case found:
		b.entries = slices.Clone(b.entries)
		b.entries[at] = entry
	case at == len(b.entries):
		b.entries = append(b.entries, entry)
	default:
		b.entries = slices.Insert(slices.Clone(b.entries), at, entry)
	}
}

// drop takes ascending ids.
func (b *silenceBook) drop(ids []uint64) {
	if len(ids) == 0 {
		return
	}
	b.revision++
	b.entries = slices.DeleteFunc(slices.Clone(b.entries), func(e silenceEntry) bool {
		_, dropped := slices.BinarySearch(ids, e.id)
		return dropped
	})
}

// letGo frees the silences that lapsed before a horizon.
func (b *silenceBook) letGo(horizon int64) {
	if horizon <= b.firstLapse {
		return
	}
	b.entries, b.firstLapse = slices.Clone(b.entries), math.MaxInt64
	for n, e := range b.entries {
		if e.lapses < horizon {
			b.entries[n].held = nil
		} else if e.held != nil {
			b.firstLapse = min(b.firstLapse, e.lapses)
		}
	}
}
