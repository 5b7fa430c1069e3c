package state

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Programs edit the inventory many times a second, so these requests have a guard and a record of their own.
// One overtakes another only if both set the same aspect of a line. And an operator's edits make one event in tallyPeriod.

// streamEdited has, by the count of operators' commands, the LineKeys of each edit that a position can still precede.
const streamEdited raftlog.Stream = 32

var keyTallies = []byte("tallies")

const tallyPeriod = 10 * time.Minute

// Aspects are the parts of a line that can be edited apart.
type Aspects byte

// The aspects. Adding or retiring a line concerns them all.
const (
	PlaceAspect Aspects = 1 << iota
	AddressAspect
	PingLimitAspect
	LabelsAspect
	AllAspects Aspects = 1<<iota - 1
)

// LineKeys has lineKeySize bytes for each line of an edit: the hash of its name, with its Aspects in the lowest bits.
// Should two names share a hash, an edit may be refused as overtaken when it was not, and its sender asks again.
type LineKeys []byte

const lineKeySize = 5

type lineHash [lineKeySize]byte

// Add returns the keys with one more.
func (k LineKeys) Add(name string, aspects Aspects) LineKeys {
	sum := sha256.Sum256([]byte(name))
	sum[0] = sum[0]&^byte(AllAspects) | byte(aspects)
	return append(k, sum[:lineKeySize]...)
}

func (k LineKeys) all(yield func(lineHash, Aspects) bool) {
	for key := range slices.Chunk(k, lineKeySize) {
		hash := lineHash(key)
		if hash[0] &^= byte(AllAspects); !yield(hash, Aspects(key[0])&AllAspects) {
			return
		}
	}
}

type editedKey struct{}

// WithEdited returns the context of a request that edits the lines with those keys.
func WithEdited(ctx context.Context, lines LineKeys) context.Context {
	return context.WithValue(ctx, editedKey{}, lines)
}

func editedBy(ctx context.Context) LineKeys {
	lines, _ := ctx.Value(editedKey{}).(LineKeys)
	return lines
}

// editedSince reports whether an edit after a position has set any of the same.
func (c *change) editedSince(seen Position, lines LineKeys) (edited bool, _ error) {
	named := make(map[lineHash]Aspects, len(lines)/lineKeySize)
	for line, aspects := range lines.all {
		named[line] |= aspects
	}
	err := c.tx.Items(streamEdited, seen.Command+1, math.MaxUint64, false, func(_ uint64, others []byte) bool {
		for line, aspects := range LineKeys(others).all {
			edited = edited || named[line]&aspects != 0
		}
		return !edited
	})
	return edited, err
}

// noteEdited keeps the lines of the latest command, and drops those that no position in use can precede.
func (c *change) noteEdited(o *order, lines LineKeys) {
	c.tx.Append(streamEdited, o.Count, lines)
	if c.head.outlived(o.Edited) {
		c.tx.Trim(streamEdited, o.Edited.Command)
		o.Edited = Position{Command: o.Count, Window: c.head.Last}
	}
}

// A tally counts an operator's edits since one that made an event.
type tally struct {
	// Due is the window after which it makes the next.
	Due   int64     `json:"due"`
	Since time.Time `json:"since"`
	Last  time.Time `json:"last"`
	Edits int       `json:"edits"`
	Lines int       `json:"lines"`
}

// tallied counts an edit, unless it is its operator's first in a while, and so gets an event of its own.
func (c *change) tallied(act Act) (bool, error) {
	h := c.head
	t, running := h.tallies[act.By]
	if running {
		t.Last, t.Edits, t.Lines = act.At, t.Edits+1, t.Lines+act.Lines
	} else {
		t = h.newTally(act.At)
	}
	tallies := map[string]tally{}
	maps.Copy(tallies, h.tallies)
	tallies[act.By], h.tallies = t, tallies
	return running, c.save(keyTallies, tallies)
}

func (h *Head) newTally(since time.Time) tally {
	return tally{Due: h.Last + int64(tallyPeriod/h.Schedule.Window), Since: since}
}

// closeTallies makes an event of each tally that is due. One with no edits ends.
func (c *change) closeTallies() error {
	h := c.head
	for _, by := range slices.Sorted(maps.Keys(h.tallies)) {
		t := h.tallies[by]
		if h.Last < t.Due || h.Restored {
			continue
		}
		h.tallies = maps.Clone(h.tallies)
		if delete(h.tallies, by); t.Edits > 0 {
			h.tallies[by] = h.newTally(t.Last)
			text := fmt.Sprintf("put %d more lines in %d edits since %s", t.Lines, t.Edits, t.Since.Format(time.RFC3339))
			if err := c.appendEvent(incident.Event{Type: incident.EventChanged, At: t.Last, By: by, Text: text}); err != nil {
				return err
			}
		}
		if err := c.save(keyTallies, h.tallies); err != nil {
			return err
		}
	}
	return nil
}
