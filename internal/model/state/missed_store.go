package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// Each missed window has a key of its own, so a command writes no more during a long backlog than at other times.
// The stored chain lists only the other open windows. That of 0.5.0 lists them all, until it is next saved.

const prefixMissed = "open/"

func missedKey(window int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefixMissed), uint64(window))
}

func (m MissedWindow) equal(other MissedWindow) bool {
	sameFlags := m.Unranked == other.Unranked && m.Addendum == other.Addendum && m.Partial == other.Partial
	return m.Window == other.Window && sameFlags && bytes.Equal(m.Committees, other.Committees)
}

func (c *change) saveChain() (err error) {
	chain, stored := c.head.Chain, *c.missed
	for _, entry := range chain.Missed {
		for ; len(stored) > 0 && stored[0].Window < entry.Window; stored = stored[1:] {
			c.tx.Delete(missedKey(stored[0].Window))
		}
		if len(stored) == 0 || !stored[0].equal(entry) {
			err = errors.Join(err, c.save(missedKey(entry.Window), entry))
		}
		if len(stored) > 0 && stored[0].Window == entry.Window {
			stored = stored[1:]
		}
	}
	for _, ended := range stored {
		c.tx.Delete(missedKey(ended.Window))
	}
	*c.missed = chain.Missed
	chain.Open, chain.Missed = slices.Collect(c.head.LiveLists), nil
	return errors.Join(err, c.save(keyChain, chain))
}

// loadChain returns the missed windows that have keys.
func (h *Head) loadChain(r raftlog.Reader) (keyed []MissedWindow, _ error) {
	unread := load(r, keyChain, &h.Chain)
	err := r.Scan([]byte(prefixMissed), []byte(prefixMissed+"\xff"), false, func(key, value []byte) bool {
		var entry MissedWindow
		unread = errors.Join(unread, decodeValue(key, value, &entry))
		keyed, h.Open = append(keyed, entry), append(h.Open, entry.Window)
		return unread == nil
	})
	h.Missed = append(h.Missed, keyed...)
	slices.Sort(h.Open)
	return keyed, errors.Join(err, unread)
}
