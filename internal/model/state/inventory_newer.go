package state

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// A repeat takes effect as if it had come before the newer edits (inventory_order.go). The guard can take facts out of it as it is applied.
// But a rewiring, a retirement or a return is a whole epoch by then, and its keys would claim what it has left to others.
// So the planner first takes out of its rows all that the newer edits so far have set.

// Newer is what the edits that a repeat must go before have set. The zero value has none.
type Newer struct {
	// Commands counts all operators' commands since the first try.
	Commands int
	// keys has those of their lines and parts, ascending. A line has one for each edit.
	keys  []uint64
	large []largeNewer
}

// largeNewer is an edit that names its columns, and not the parts of some lines.
type largeNewer struct {
	lines   Claims
	columns []lineHash
}

func (l largeNewer) has(column string) bool {
	return slices.Contains(l.columns, hashLine(column)&columnBits)
}

// ErrFirstTryTooOld refuses a repeat that cannot tell which edits are newer. Unlike ErrOvertaken, it does not ask for another repeat.
const ErrFirstTryTooOld = Refusal("the edit was first sent over 5 minutes ago, and might undo newer ones, so nothing was changed: send it afresh if it still holds")

// NewerThanFirstTry returns nothing unless ctx is that of a repeat.
func (s *Store) NewerThanFirstTry(ctx context.Context) (Newer, error) {
	seen, placed := PositionFrom(ctx)
	first, repeat := ctx.Value(firstTryKey{}).(Position)
	if !placed || !repeat {
		return Newer{}, nil
	}
	from := min(seen.Command, first.Command)
	return view(s, func(r raftlog.Reader) (Newer, error) {
		if s.Head().outlived(first) {
			if whole, err := keepsEditsAfter(r, from); err != nil || !whole {
				return Newer{}, cmp.Or(err, error(ErrFirstTryTooOld))
			}
		}
		newer, err := editsAfter(r, from, from+1)
		newer.Commands = int(max(from, s.Position().Command) - from)
		return newer, err
	})
}

// keepsEditsAfter reports whether it is sure that no edit after some count has been dropped.
func keepsEditsAfter(r raftlog.Reader, count uint64) (bool, error) {
	var oldest uint64
	err := r.Items(streamEdited, 0, math.MaxUint64, false, func(at uint64, _ []byte) bool {
		oldest = at
		return false
	})
	return oldest <= count+1, err
}

// editsAfter returns the edits after some count, whose senders had seen at least another.
func editsAfter(r raftlog.Reader, count, leastSeen uint64) (newer Newer, unread error) {
	err := r.Items(streamEdited, count+1, math.MaxUint64, false, func(_ uint64, edit []byte) bool {
		if binary.BigEndian.Uint64(edit) >= leastSeen {
			unread = newer.add(r, edit[8:])
		}
		return unread == nil
	})
	slices.Sort(newer.keys)
	return newer, cmp.Or(err, unread)
}

// SinceListWasSent serves a request that has a position, and the whole list of lines. It returns every edit since its first try,
// and a context in which the guard keeps newer edits' facts from it, as from a repeat.
func (s *Store) SinceListWasSent(ctx context.Context) (context.Context, Newer, error) {
	seen, _ := PositionFrom(ctx)
	first, repeat := ctx.Value(firstTryKey{}).(Position)
	if !repeat {
		first = seen
	}
	newer, err := view(s, func(r raftlog.Reader) (Newer, error) { return editsAfter(r, min(seen.Command, first.Command), 0) })
	switch {
	case !s.Head().outlived(first):
		seen.Window = min(seen.Window, first.Window) // The log keeps the newer edits only for so long.
	case len(newer.keys) > 0:
		err = cmp.Or(err, error(ErrFirstTryTooOld))
	}
	return WithFirstTry(WithPosition(ctx, seen), first), newer, err
}

// UndoneBy reports whether a list would undo what the edits have done to a line, apart from its address.
// The row has only what the list changes. Each label and each level of the place counts by itself.
func (n Newer) UndoneBy(row *topology.Row, own LineClaim) bool {
	theirs, named := n.claim(row.Line)
	switch {
	case !named:
		return false
	case n.CameOrWent(row.Line), own.Sets&theirs.Sets&PingLimitAspect != 0:
		return true
	}
	parts := appendParts(nil, row)
	if own == Retiring {
		parts = append(parts, listedPart)
	}
	return slices.ContainsFunc(parts, func(part string) bool {
		surely, perhaps := n.set(row.Line, part)
		return surely || perhaps
	})
}

func (n *Newer) add(r raftlog.Reader, stored LineKeys) error {
	var large largeNewer
	err := eachStoredLine(r, stored, func(line keyedLine) bool {
		if line.LineClaim == columnClaim {
			large.columns = append(large.columns, line.hash&columnBits)
			return true
		}
		n.keys = append(n.keys, line.key(line.hash))
		if len(line.parts) == 0 {
			large.lines = append(large.lines, line.key(line.hash))
		}
		for key := range slices.Chunk(line.parts, lineKeySize) {
			n.keys = append(n.keys, LineClaim{}.key(key.first()))
		}
		return true
	})
	if len(large.columns) > 0 {
		slices.Sort(large.lines)
		n.large = append(n.large, large)
	}
	return err
}

// claim returns what the newer edits together ask of a line or a part, and whether any names it.
func (n Newer) claim(key string) (all LineClaim, named bool) {
	if len(n.keys) == 0 {
		return all, false
	}
	hash := hashLine(key)
	for at, _ := slices.BinarySearch(n.keys, uint64(hash)<<8); at < len(n.keys) && lineHash(n.keys[at]>>8) == hash; at++ {
		one := claimIn(byte(n.keys[at]))
		all, named = LineClaim{Sets: all.Sets | one.Sets, Firm: all.Firm | one.Firm}, true
	}
	return all, named
}

// set reports whether a newer edit has surely set a part of a line, or perhaps has.
func (n Newer) set(line, part string) (surely, perhaps bool) {
	_, surely = n.claim(partKey(line, part))
	for _, large := range n.large {
		if large.lines.of(hashLine(line)).Sets != 0 && large.has(part) {
			even := part == listedPart || !large.has(unevenColumn)
			surely, perhaps = surely || even, true
		}
	}
	return surely, perhaps
}

// CameOrWent reports whether a newer edit has added a line, retired it or brought it back.
func (n Newer) CameOrWent(line string) bool {
	claim, _ := n.claim(line)
	return claim.Firm == AllAspects
}

// SetAddress reports whether a newer edit has set a line's address.
func (n Newer) SetAddress(line string) bool {
	claim, _ := n.claim(line)
	return claim.Sets&AddressAspect != 0
}

// SetAnyAddress reports whether that holds for some line.
func (n Newer) SetAnyAddress() bool {
	return slices.ContainsFunc(n.keys, func(key uint64) bool { return claimIn(byte(key)).Sets&AddressAspect != 0 })
}

// Listed takes a line that is present now, and reports whether a newer edit would have brought it back after a retirement.
func (n Newer) Listed(line string) bool {
	listed, _ := n.set(line, listedPart)
	return listed || n.CameOrWent(line)
}

// Trim takes out of a row what newer edits have set. It returns the aspects that are left, and of which they may have set a part.
func (n Newer) Trim(row *topology.Row) (doubtful Aspects) {
	claim, named := n.claim(row.Line)
	if !named {
		return 0
	}
	if claim.Sets&AddressAspect != 0 {
		row.Address, row.Since = nil, 0
	}
	if claim.Sets&PingLimitAspect != 0 {
		row.PingLimit = nil
	}
	yields := func(part string, aspect Aspects) bool {
		surely, perhaps := n.set(row.Line, part)
		if perhaps && !surely {
			doubtful |= aspect
		}
		return surely
	}
	for _, part := range placeParts(row) {
		if *part.value != nil && yields(part.name, PlaceAspect) {
			*part.value = nil
		}
	}
	row.Labels = slices.DeleteFunc(slices.Clone(row.Labels), func(l facts.Label) bool { return yields(l.Name, LabelsAspect) })
	if len(row.Labels) == 0 {
		row.Labels = nil
	}
	return doubtful
}

// MayUndo is the refusal of a repeat that would change a doubtful aspect of a line.
func MayUndo(line string) error {
	return Refusal(fmt.Sprintf("a newer large edit may have set the same labels or place of line %.200q: send this one afresh if it is to replace that", line))
}
