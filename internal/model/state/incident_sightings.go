package state

import (
	"errors"
	"math"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// AddSightings also commits the tracker's new sightings. Call it once at most, and before AddMeasured.
func (t *Track) AddSightings(sightings []incident.Sighting) {
	t.Sightings = sightings
	for _, s := range sightings {
		t.lines = s.Lines.Append(t.lines)
	}
}

func (c *change) addSightings(sightings []incident.Sighting) error {
	for _, s := range sightings {
		slots := sightingsOf(s.Topic)
		var old []uint64
		before, err := readSet(c.tx, slots.key(uint64(s.Slot)))
		if err = errors.Join(err, slots.scan(c.tx, 0, uint64(s.Oldest), false, func(slot uint64, _ []byte) (bool, error) {
			old = append(old, slot)
			return true, nil
		})); err != nil {
			return err
		}
		c.tx.Set(slots.key(uint64(s.Slot)), before.Union(s.Lines).Append([]byte{valueVersion}))
		for _, slot := range old {
			c.tx.Delete(slots.key(slot))
		}
	}
	return nil
}

func sightingsOf(topic incident.Topic) table { return table(tableSightings.key(uint64(topic))) }

func readSightings(r raftlog.Reader) (sightings []incident.Sighting, err error) {
	for topic := range incident.Topics {
		err = errors.Join(err, sightingsOf(topic).scan(r, 0, math.MaxUint64, false, func(slot uint64, value []byte) (bool, error) {
			lines, err := decodeSet(value)
			sightings = append(sightings, incident.Sighting{Topic: topic, Slot: int64(slot), Lines: lines})
			return true, err
		}))
	}
	return sightings, err
}
