package state

import "github.com/quorvet/quorvet/internal/raftlog"

// Collectors, readers and Alertmanager outlive a restore, and remember numbers that its backup never had. So no
// number may be given out twice. Every counter goes through [Head.NumberAfter], and a restore raises one floor under all.
//
// The ids of lines, collectors and committees are no counters, but positions in an epoch's lists. They leave the
// cluster only beside that epoch's number, a revision, or the lineage. Revisions skip in [Restore], since they are sent before the time is known.

// NumberAfter returns the number that a counter gives out after some last one.
func (h *Head) NumberAfter(last uint64) uint64 { return max(last, h.Floor) + 1 }

// issued returns the highest number that a stored counter may have given out.
func (h *Head) issued(r raftlog.Reader, key []byte) (last uint64, err error) {
	err = load(r, key, &last)
	return h.NumberAfter(last) - 1, err
}

// count returns the next number of a stored counter, from 1.
func (c *change) count(key []byte) (uint64, error) {
	last, err := c.head.issued(c.tx, key)
	if err != nil {
		return 0, err
	}
	return last + 1, c.save(key, last+1)
}

// spareNumbers are skipped in any case, for a burst just after the backup.
const spareNumbers = 1000

// raiseFloor passes every number that may have been given out, before this restore or after any other. It goes by
// the cluster's age in milliseconds, which outruns any count and does not depend on the backup. Events are counted fastest.
func (c *change) raiseFloor(nowMS int64) error {
	events, err := c.head.issued(c.tx, keyEventCount)
	c.head.Floor = max(events, c.head.ageMS(nowMS)) + spareNumbers
	return err
}

// ageMS returns the cluster's age. The lineage's time stands in for a clock that has been set back.
func (h *Head) ageMS(nowMS int64) uint64 {
	return uint64(max(0, max(nowMS, raftlog.LineageTime(h.Lineage).UnixMilli())-h.Schedule.End(h.First-1).UnixMilli()))
}
