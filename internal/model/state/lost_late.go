package state

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// rebuildLateLists writes again the open lists and addenda that a backup lacks. Each of their alerts is also in the
// stream of late news. Only the mark that an addendum ended complete is not, so such an addendum says that it is incomplete.
func (c *change) rebuildLateLists(lost []raftlog.LostKeys) error {
	mayHoldLists := func(keys raftlog.LostKeys) bool {
		return string(keys.From) <= string(openListKey(math.MaxInt64)) && string(keys.To) > string(openListKey(0))
	}
	if !slices.ContainsFunc(lost, mayHoldLists) {
		return nil
	}
	var windows []int64
	news := map[int64][]uint64{}
	err := keptItems(c.tx, streamLateNews, 0, math.MaxUint64, false, func(seq uint64, value []byte) bool {
		window := int64(binary.BigEndian.Uint64(value))
		if window >= c.head.Oldest && isLost(lost, openListKey(window)) {
			windows, news[window] = append(windows, window), append(news[window], seq)
		}
		return true
	})
	slices.Sort(windows)
	for _, window := range slices.Compact(windows) {
		err = errors.Join(err, c.rebuildLateList(window, news[window]))
	}
	return err
}

// rebuildLateList stores those alerts of a window's news that are not on its final list.
func (c *change) rebuildLateList(window int64, news []uint64) error {
	link, err := readLateLink(c.tx.WithGaps(), window)
	if errors.Is(err, ErrLost) { // Its addendum is never read without it.
		return nil
	} else if err != nil {
		return err
	}
	var listed, rest []wire.Alert
	limit := c.head.Current.Inventory.Len()
	if link.Window == window {
		if listed, _, err = wire.DecodeAlerts(link.packed, limit); err != nil {
			return err
		}
	}
	for _, seq := range news {
		item, err := c.tx.Item(streamLateNews, seq)
		if err != nil {
			return err
		}
		alerts, _, err := wire.DecodeAlerts(item[8:], limit)
		if err != nil {
			return err
		}
		rest, _ = mergeAlerts(rest, alerts)
	}
	if _, rest = mergeAlerts(listed, rest); len(rest) > 0 {
		c.tx.Set(openListKey(window), wire.AppendAlerts(nil, rest))
	}
	return nil
}
