package state

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

var restoreCommands = []func() Command{
	func() Command { return new(Restore) },
	func() Command { return new(Resume) },
	func() Command { return new(countersResume) },
}

// Restore marks a state that came from a backup. Nothing is decided or served
// until Resume, since the cluster that was backed up may have gone on.
//
// It lifts the retention. That may have been lifted or lengthened since the backup, and
// would otherwise count from the present, and so delete what has just been restored.
type Restore struct {
	// Lineage is the restored log's. It follows the time, and no other restore has it.
	Lineage uint64 `json:"lineage,omitempty"`
	// Lost has the keys that the backup was written without.
	Lost []raftlog.LostKeys `json:"lost,omitempty"`
}

// Kind implements Command.
func (*Restore) Kind() Kind { return 64 }

func (r *Restore) apply(c *change) ([]byte, error) {
	if err := errors.Join(c.mendIncidents(r.Lost), c.rebuildLateLists(r.Lost), c.bridgeLateGaps(), c.noteCutShort(), c.loseUnfinished()); err != nil {
		return nil, err
	}
	c.dropLargeEdit()
	c.dropSessions(c.head.Sessions.Of("")) // Any of them may have been ended since the backup.
	h := c.head
	h.Restored, h.Lineage, h.Retention, h.KeptRemovals = true, r.Lineage, 0, true
	h.Removals = maps.Clone(h.Removals) // One that is still a member was refused, and the restore may now leave it out.
	maps.DeleteFunc(h.Removals, func(id uint64, _ Mark) bool { return h.Address(id) != "" })
	// This gains 2,048 a millisecond, so it passes every revision since the backup, those of other
	// restores too. It stays below 2^53, where readers of JSON lose digits.
	h.Revision = max(h.NextRevision(), r.Lineage>>11)
	var o order
	if err := load(c.tx, keyOrder, &o); err != nil {
		return nil, err
	}
	first := max(o.Count+1, h.Revision) // No request from before the restore may pass.
	if err := c.save(keyOrder, order{Count: first, Floor: first}); err != nil {
		return nil, err
	}
	return c.saveSetup()
}

// Resume ends a Restore. The windows up to Through, by the cluster's own clock, are lost.
type Resume struct {
	Through int64 `json:"through"`
	// NowMS is the cluster's time, which gives the new numbers. An entry without it leaves them as they are.
	NowMS int64 `json:"now_ms,omitempty"`
	// By is the name under which an event records the restore. An entry without it makes none.
	By string `json:"by,omitempty"`
}

// Kind implements Command.
func (*Resume) Kind() Kind { return 2100 }

func (r *Resume) apply(c *change) ([]byte, error) {
	return r.resume(c, func(nowMS int64) error {
		if err := c.raiseFloor(nowMS); err != nil || r.By == "" {
			return err
		}
		return c.appendEvent(incident.Event{Type: incident.EventChanged, At: time.UnixMilli(nowMS).UTC(), By: r.By, Text: "restored the cluster from a backup"})
	})
}

// countersResume is the retired kind of Resume, which skipped only the numbers of incidents, events and silences.
type countersResume struct{ Resume }

// Kind implements Command.
func (*countersResume) Kind() Kind { return 65 }

func (r *countersResume) apply(c *change) ([]byte, error) {
	return r.resume(c, func(nowMS int64) (err error) {
		for _, key := range [][]byte{keyIncidentCount, keyEventCount, keySilenceCount} {
			issued, failed := c.head.issued(c.tx, key)
			err = errors.Join(err, failed, c.save(key, max(issued, c.head.ageMS(nowMS))+spareNumbers))
		}
		return err
	})
}

func (r *Resume) resume(c *change, skipNumbers func(nowMS int64) error) ([]byte, error) {
	if !c.head.Restored {
		return refuse("the cluster was not restored")
	}
	c.head.Restored = false
	if c.head.Current != nil && r.NowMS != 0 {
		if err := skipNumbers(r.NowMS); err != nil {
			return nil, err
		}
	}
	if c.head.Current == nil || r.Through <= c.head.Last {
		return c.saveSetup()
	}
	return (&Lose{Through: r.Through}).apply(c)
}

// noteCutShort finds the open late lists that have alerts. Readers may have seen those, so they stay.
func (c *change) noteCutShort() error {
	h := c.head
	h.LateKept = slices.Clone(h.LateKept)
	for _, window := range h.Open {
		alerts, err := c.tx.Get(openListKey(window))
		switch last := len(h.LateKept) - 1; {
		case err != nil:
			return err
		case alerts == nil, h.ListFinal(window):
		case last >= 0 && h.LateKept[last].Through == window-1:
			h.LateKept[last].Through = window
		default:
			h.LateKept = append(h.LateKept, Span{window, window})
		}
	}
	return nil
}

// recoverLateChain finds where the late alerts and lists end, if the chain does not say. The release 341c992
// accepted backups of 4fb5333, and kept those streams, but dropped the fields that it did not know.
func (h *Head) recoverLateChain(r raftlog.Reader) error {
	if h.LateLast == 0 { // 0.4.0 did not store it.
		link, err := lastLateLink(r, h.Last+1)
		if h.LateDigest, h.LateLast = cmp.Or(h.LateDigest, link.Digest), link.Window; err != nil {
			return err
		}
	}
	if h.LateSeq != 0 {
		return nil
	}
	trimmed, err := r.Trimmed(streamLateNews)
	h.LateSeq = max(trimmed, 1) - 1
	return errors.Join(err, r.Items(streamLateNews, 0, math.MaxUint64, true, func(seq uint64, _ []byte) bool {
		h.LateSeq = seq
		return false
	}))
}
