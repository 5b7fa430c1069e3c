package state

import (
	"bytes"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// A request for a silence that recurs, and states no start, asks for the time of day at which it arrives.
// The same words at another time of day therefore ask for another silence, though their identity is the same.

// lateAttempt is how long after the start of its turn such a request counts as a repeat, however short the silence.
const lateAttempt = time.Minute

// Repeated returns the silence that such a request asks for again, if there is one. It must not be changed.
// Otherwise it sets the request apart from the same words at other times of day, in a way on which all its attempts agree.
func (s *Store) Repeated(a *AddSilence) *incident.Silence {
	asked := &a.Silence
	if asked.Every == 0 || !a.StatedFrom.IsZero() || a.Key != "" {
		return nil
	}
	var newest uint64
	for _, entry := range s.published.Load().silences.entries {
		if entry.held == nil || entry.lifted || !sameWords(entry.held, asked) {
			continue
		}
		if startsAbout(entry.held, asked.From) {
			return entry.held
		}
		newest = entry.id
	}
	if newest != 0 {
		a.StatedFrom = time.Unix(0, int64(newest)).UTC() // It is only part of the identity.
	}
	return nil
}

func sameWords(a, b *incident.Silence) bool {
	sameTimes := a.Every == b.Every && a.UpTo == b.UpTo && a.Until.Sub(a.From) == b.Until.Sub(b.From)
	sameAuthor := a.Created.By == b.Created.By && a.Reason == b.Reason
	return sameTimes && sameAuthor && a.Place == b.Place && a.Label == b.Label && bytes.Equal(a.Listed.Encoded(), b.Listed.Encoded())
}

// startsAbout reports whether a turn of a silence is about to begin at some time, or has just done so and is not over.
func startsAbout(s *incident.Silence, at time.Time) bool {
	late := at.Sub(s.Next(at).From)
	return -leeway(*s) <= late && late <= max(leeway(*s), lateAttempt)
}
