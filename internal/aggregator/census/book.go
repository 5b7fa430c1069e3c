// Package census lists the fleet of collectors.
//
// Each aggregator and merger notes in a Book what it sees of its own collectors. That is held only in memory,
// so a report costs the log nothing. When an operator asks, a replica collects a Page from every
// book, and joins them with the enrolled collectors into a List.
package census

import (
	"cmp"
	"sync"
	"time"
	"unique"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A Sighting is what an aggregator has itself seen of a collector. Times are the cluster's, in Unix milliseconds.
type Sighting struct {
	Collector uint32
	// HeardMS is when it last gave a sign of life.
	HeardMS int64
	// Window is the newest that it has reported, and ReportedMS when that report first came. Blind lines had no verdict in it.
	Window, ReportedMS int64
	Blind              int
	// ExpiresMS is the end of its newest certificate, and ValidFromMS the start.
	ExpiresMS, ValidFromMS int64
	// ToldMS is when it last said what it is, and Edition is the place of that word among its others.
	ToldMS  int64
	Edition wire.Edition
}

// toldAfter reports whether s has a later word than another sighting. An older word may have come later, by a slower link.
func (s *Sighting) toldAfter(other *Sighting) bool {
	return cmp.Or(s.Edition.Compare(other.Edition), cmp.Compare(s.ToldMS, other.ToldMS)) > 0
}

// A Book is safe for concurrent use. The zero value is empty.
type Book struct {
	mu sync.Mutex
	// entries only grows, and places has each collector's index in it.
	entries []entry
	places  map[uint32]int
}

type entry struct {
	Sighting
	about unique.Handle[wire.About]
}

func (b *Book) note(collector uint32, now time.Time, change func(*entry)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	place, known := b.places[collector]
	if !known {
		if b.places == nil {
			b.places = map[uint32]int{}
		}
		place = len(b.entries)
		b.places[collector], b.entries = place, append(b.entries, entry{about: unique.Make(wire.About{})})
	}
	e := &b.entries[place]
	e.Collector, e.HeardMS = collector, now.UnixMilli()
	change(e)
}

// Heard notes that a collector is running.
func (b *Book) Heard(collector uint32, now time.Time) { b.note(collector, now, func(*entry) {}) }

// Presented notes a certificate's dates. The newest holds, since a link that resumes, or that began as the collector renewed, shows an older one.
func (b *Book) Presented(collector uint32, now, validFrom, expires time.Time) {
	b.note(collector, now, func(e *entry) {
		if validFrom.UnixMilli() >= e.ValidFromMS {
			e.ExpiresMS, e.ValidFromMS = expires.UnixMilli(), validFrom.UnixMilli()
		}
	})
}

// Reported notes a report. One that is a repeat, or from a backlog, is only a sign of life.
func (b *Book) Reported(collector uint32, now time.Time, window int64, blind int) {
	b.note(collector, now, func(e *entry) {
		if setBack := e.ReportedMS-e.HeardMS > time.Minute.Milliseconds(); window > e.Window || setBack {
			e.Window, e.ReportedMS, e.Blind = window, e.HeardMS, blind
		}
	})
}

// Told notes what it says of itself.
func (b *Book) Told(collector uint32, now time.Time, about wire.About) {
	edition := about.Edition
	about.Edition = wire.Edition{} // It would keep collectors that say the same from sharing one copy.
	shared := unique.Make(about)
	b.note(collector, now, func(e *entry) {
		if edition.Compare(e.Edition) >= 0 {
			e.about, e.ToldMS, e.Edition = shared, e.HeardMS, edition
		}
	})
}

// A Page is a copy of a Book. Most collectors say the same things, so each About is in it once.
type Page struct {
	Sightings []Sighting
	// Said has an index in Abouts for each of the Sightings.
	Said   []int
	Abouts []wire.About
}

// copiedAtOnce keeps a report from waiting long for the lock.
const copiedAtOnce = 512

// Page returns what the book holds.
func (b *Book) Page() Page {
	b.mu.Lock()
	size := len(b.entries)
	b.mu.Unlock()
	page := Page{Sightings: make([]Sighting, 0, size), Said: make([]int, 0, size)}
	numbers, batch := map[unique.Handle[wire.About]]int{}, make([]entry, copiedAtOnce)
	for len(page.Said) < size {
		b.mu.Lock()
		copied := copy(batch, b.entries[len(page.Said):size])
		b.mu.Unlock()
		for _, e := range batch[:copied] {
			number, known := numbers[e.about]
			if !known {
				number = len(page.Abouts)
				numbers[e.about], page.Abouts = number, append(page.Abouts, e.about.Value())
			}
			page.Sightings, page.Said = append(page.Sightings, e.Sighting), append(page.Said, number)
		}
	}
	return page
}

// KafkaReaders returns the collectors that say that they read Kafka, and have been heard since some time.
func (b *Book) KafkaReaders(since time.Time) (ids []uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.entries {
		if e := &b.entries[i]; e.HeardMS >= since.UnixMilli() && e.about.Value().Kafka {
			ids = append(ids, e.Collector)
		}
	}
	return ids
}
