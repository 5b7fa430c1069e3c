package state

import (
	"errors"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// tablePastSilences has the silences that are no longer listed, for as long as their windows are kept.
// It is by the millisecond of their ends, and id.
const tablePastSilences table = "spells/silence/"

func milliseconds(t time.Time) uint64 { return uint64(max(0, t.UnixMilli())) }

// shelveSilences copies those that are about to expire to tablePastSilences, and drops what no window needs from it.
func (c *change) shelveSilences(before time.Time) error {
	listed, err := readSilences(c.tx)
	for _, s := range listed {
		if s.End().Before(before) {
			err = errors.Join(err, c.save(tablePastSilences.key(milliseconds(s.End()), s.ID), s))
		}
	}
	expired, scanErr := rows[incident.Silence](c.tx, tablePastSilences, 0, milliseconds(c.head.Schedule.Start(c.head.Oldest)))
	for _, s := range expired {
		c.tx.Delete(tablePastSilences.key(milliseconds(s.End()), s.ID))
	}
	return errors.Join(err, scanErr)
}

// SilencesSince returns every silence that was in force in a kept window from some time on, and some others.
func (s *Store) SilencesSince(from time.Time) ([]incident.Silence, error) {
	return view(s, func(r raftlog.Reader) ([]incident.Silence, error) {
		past, pastErr := rows[incident.Silence](r, tablePastSilences, milliseconds(from), math.MaxUint64)
		listed, err := readSilences(r)
		return append(past, listed...), errors.Join(pastErr, err)
	})
}
