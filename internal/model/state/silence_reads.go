package state

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// MostListed is how many lines the silences that are not over may list together. Every voter holds them, at about two bytes each.
const MostListed = 20_000_000

func (s *Store) readSilence(entry silenceEntry) (*incident.Silence, error) {
	if entry.held != nil {
		return entry.held, nil
	}
	return view(s, entry.read)
}

// Silence returns one that is listed, or nil. It must not be changed.
func (s *Store) Silence(id uint64) (*incident.Silence, error) {
	book := &s.published.Load().silences
	if at, found := book.find(id); found {
		return s.readSilence(book.entries[at])
	}
	return nil, nil
}

// ListSilences visits those below an id, newest first, until visit returns false. It reads only those that are wanted, by whether they are over.
func (s *Store) ListSilences(before uint64, now time.Time, wanted func(over bool) bool, visit func(incident.Silence) bool) error {
	book := &s.published.Load().silences
	end, _ := book.find(before)
	for _, entry := range slices.Backward(book.entries[:end]) {
		if !wanted(entry.over(now)) {
			continue
		}
		silence, err := s.readSilence(entry)
		if err != nil || silence != nil && !visit(*silence) {
			return err
		}
	}
	return nil
}

// SilenceRevision changes whenever a silence does. Take it before reading them.
func (s *Store) SilenceRevision() uint64 { return s.published.Load().silences.revision }

// SilencesSince returns the listed silences that had not lapsed before some time, by id. For a recent time it reads nothing from the disk.
func (s *Store) SilencesSince(from time.Time) (silences []incident.Silence, _ error) {
	since, entries, count := from.UnixMicro(), s.published.Load().silences.entries, 0
	for _, entry := range entries {
		if entry.lapses >= since {
			count++
		}
	}
	silences = slices.Grow(silences, count)
	for _, entry := range entries {
		if entry.lapses < since {
			continue
		}
		silence, err := s.readSilence(entry)
		if err != nil {
			return nil, err
		}
		if silence != nil {
			silences = append(silences, *silence)
		}
	}
	return silences, nil
}

// silencesInForce lets all readers share one index, until a silence changes, begins or ends.
type silencesInForce struct {
	sync.Mutex
	index       *incident.SilenceIndex
	revision    uint64
	from, until time.Time
}

// SilencesInForce returns those that mute at a time.
func (s *Store) SilencesInForce(at time.Time) (*incident.SilenceIndex, error) {
	last := &s.inForce
	last.Lock()
	defer last.Unlock()
	revision := s.SilenceRevision()
	if last.index != nil && last.revision == revision && !at.Before(last.from) && at.Before(last.until) {
		return last.index, nil
	}
	since := at.Add(-time.Minute) // Readers come with times that are slightly out of order.
	silences, err := s.SilencesSince(since)
	if err != nil {
		return nil, err
	}
	last.index, last.revision = incident.IndexSilences(incident.InForce(silences, at)), revision
	last.from, last.until = incident.Steady(silences, at)
	if last.from.Before(since) {
		last.from = since
	}
	return last.index, nil
}

// LacksRoomFor reports whether a new silence's list would take those that are not over past MostListed. One that repeats a list of theirs may be a retry, and passes.
func (s *Store) LacksRoomFor(added incident.Silence) bool {
	lines := added.Listed.Len()
	if lines == 0 {
		return false
	}
	repeats := 0
	for _, entry := range s.published.Load().silences.entries {
		if entry.held == nil || entry.over(added.Created.At) {
			continue
		}
		lines += entry.held.Listed.Len()
		if entry.held.Listed.Len() == added.Listed.Len() && bytes.Equal(entry.held.Listed.Encoded(), added.Listed.Encoded()) {
			repeats++
		}
	}
	return lines > MostListed && (repeats == 0 || lines-added.Listed.Len() > MostListed)
}
