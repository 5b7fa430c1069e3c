package state

import (
	"errors"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// expireBatch bounds the work of one command. The next one goes on from there.
const expireBatch = 256

func (c *change) expireIncidents(before time.Time) error {
	expired, err := readIndexed(c.tx, tableEnded, 0, uint64(max(0, before.UnixMilli())), expireBatch)
	if err != nil {
		return err
	}
	for _, i := range expired {
		id := uint64(i.ID)
		if err := errors.Join(c.deleteRows(tableHistory, id), c.deleteRows(tableFormer, id), c.deleteRows(tableOnsets, id)); err != nil {
			return err
		}
		for _, t := range []table{tableIncidents, tableMembers, tableEver, tableOnlyBlind, tableEvidence, tableNews} {
			c.tx.Delete(t.key(id))
		}
		c.tx.Delete(indexKey(&i))
	}
	return nil
}

// deleteRows deletes an incident's rows in a table whose keys have two numbers.
func (c *change) deleteRows(t table, id uint64) error {
	var numbers []uint64
	err := t.scan(c.tx, id, id+1, false, func(number uint64, _ []byte) (bool, error) {
		numbers = append(numbers, number)
		return true, nil
	})
	for _, number := range numbers {
		c.tx.Delete(t.key(id, number))
	}
	return err
}

func expireEvents(tx raftlog.Tx, before time.Time) (err error) {
	var last uint64
	scanErr := tx.Items(streamEvents, 0, math.MaxUint64, false, func(seq uint64, value []byte) bool {
		var event incident.Event
		if err = decodeRow(value, &event); err != nil || !event.At.Before(before) {
			return false
		}
		last = seq
		return true
	})
	if last > 0 {
		tx.Trim(streamEvents, last+1)
	}
	return errors.Join(scanErr, err)
}

func (c *change) expireSilences(before time.Time) error {
	var expired []uint64
	err := c.eachEndedBefore(before, func(s *incident.Silence) error {
		expired = append(expired, s.ID)
		c.tx.Delete(tableSilences.key(s.ID))
		return nil
	})
	c.silences.drop(expired)
	return err
}
