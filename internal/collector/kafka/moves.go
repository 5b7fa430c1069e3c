package kafka

import (
	"time"
)

// A state that is sent only on change comes once. If its key has just moved to a partition that no hint watches,
// the record is older than an ordinary look reaches by the time that anything is missed. So a collector that tests such states looks further back.

// A move is found within noticedWithin spans: two polls are missed, a sweep waits for one more, and it takes one.
const noticedWithin = 5

// noteFind takes a partition that has just been found. Once the first search for the nodes is over, that means that a key has moved or is new.
func (s *search) noteFind(number int32, now time.Time) {
	if s.looks[number].purpose != forMove && now.Sub(s.nodesSince) > min(noticedWithin*s.span, longestPoll) {
		s.movedAt = now
	}
}

// sweepAfterMove reads all partitions from before a move until their growth is being counted again.
// Other keys may have moved too, and one that carries only states has no later record to be found by.
func (s *search) sweepAfterMove(found *census, now time.Time) {
	if len(s.duty.OnChange) == 0 || !found.unhinted || !found.severalKeys() && !s.longMissing(now) || now.Sub(s.movedAt) > longestPoll {
		s.movedAt = time.Time{}
	}
	if s.movedAt.IsZero() || !s.sweeps.Allow() {
		return
	}
	s.logger.Info("searching the whole Kafka topic for states, since keys may have moved")
	since := s.movedAt.Add(-max(noticedWithin*s.span, layoutEvery+s.span))
	for number := range int32(len(s.layout.leaders)) {
		s.looks[number] = &look{purpose: forMove, since: since, closes: now.Add(2 * s.span)}
	}
	clear(s.paces)
	s.movedAt = time.Time{}
}

// longMissing reports whether a node was silent even before any recent move, as one that sends only states is.
func (s *search) longMissing(now time.Time) bool {
	for _, a := range s.missing {
		if a.heard && (s.relaid || now.Sub(a.since) > noticedWithin*s.span) {
			return true
		}
	}
	return false
}
