package state

import (
	"errors"
	"math"
	"slices"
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
	err := c.eachEndedBefore(before, func(s *incident.Silence) error {
		return c.save(tablePastSilences.key(milliseconds(s.End()), s.ID), s)
	})
	expired, scanErr := rows[incident.Silence](c.tx, tablePastSilences, 0, milliseconds(c.head.Schedule.Start(c.head.Oldest)))
	for _, s := range expired {
		c.tx.Delete(tablePastSilences.key(milliseconds(s.End()), s.ID))
	}
	return errors.Join(err, scanErr)
}

// eachEndedBefore visits the listed silences that ended before some time, and reads no others.
func (c *change) eachEndedBefore(before time.Time, visit func(*incident.Silence) error) error {
	for _, entry := range c.silences.entries {
		if entry.end > before.UnixMicro() {
			continue
		}
		s, err := entry.read(c.tx)
		if err == nil && s != nil && s.End().Before(before) {
			err = visit(s)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// EachSilenceDuring visits every silence that was in force in a kept window of a period, and some others. One may come twice.
// It holds only one at a time, since their lists may be large.
func (s *Store) EachSilenceDuring(from, to time.Time, visit func(incident.Silence) error) error {
	for _, entry := range s.published.Load().silences.entries {
		if entry.lapses < from.UnixMicro() || entry.begins > to.UnixMicro() {
			continue
		}
		silence, err := s.readSilence(entry)
		if err == nil && silence != nil {
			err = visit(*silence)
		}
		if err != nil {
			return err
		}
	}
	// The shelf comes last, so one that is shelved meanwhile is not missed.
	for next := tablePastSilences.key(milliseconds(from)); ; {
		silence, err := view(s, func(r raftlog.Reader) (found *incident.Silence, err error) {
			scanErr := r.Scan(next, tablePastSilences.key(math.MaxUint64), false, func(key, value []byte) bool {
				next, err = append(slices.Clone(key), 0), decodeRow(value, &found)
				return false
			})
			return found, errors.Join(scanErr, err)
		})
		if err != nil || silence == nil {
			return err
		}
		if err := visit(*silence); err != nil {
			return err
		}
	}
}
