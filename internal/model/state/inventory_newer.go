package state

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// A repeat takes effect as if it had come before the newer edits (inventory_order.go). The guard can take facts out of it as it is applied.
// But a rewiring, a retirement or a return is a whole epoch by then. So the planner takes those out of its rows first.

// The parts of a line that an edit's keys can name, besides its labels. No label's name has a control character.
const (
	regionPart, nodePart, portPart = "\x01region", "\x01node", "\x01port"
	// listedPart says that the edit would have added the line, had it been absent. retiredPart says that it retired it.
	listedPart, retiredPart = "\x01listed", "\x01retired"
)

// placePart is a level of a row's place, which is nil unless the row sets it.
type placePart struct {
	name  string
	value **string
}

func placeParts(row *topology.Row) [3]placePart {
	return [...]placePart{{regionPart, &row.Region}, {nodePart, &row.Node}, {portPart, &row.Port}}
}

// AddPut returns the keys with those of a put. adds says that it may add its line.
func (k LineKeys) AddPut(row topology.Row, claim LineClaim, adds bool) LineKeys {
	k = k.Add(row.Line, claim)
	if k.long() {
		return k
	}
	for _, label := range row.Labels {
		k = k.addPart(row.Line, label.Name)
	}
	for _, part := range placeParts(&row) {
		if *part.value != nil {
			k = k.addPart(row.Line, part.name)
		}
	}
	if adds {
		k = k.addPart(row.Line, listedPart)
	}
	return k
}

// AddRetirement returns the keys with those of a retirement.
func (k LineKeys) AddRetirement(line string) LineKeys {
	k = k.Add(line, Carrying(0))
	if k.long() {
		return k
	}
	return k.addPart(line, retiredPart)
}

// long reports whether to name no more parts, since they would make a large put several times larger.
func (k LineKeys) long() bool { return len(k) > 256<<10 }

func (k LineKeys) addPart(line, part string) LineKeys { return k.Add(partKey(line, part), LineClaim{}) }

func partKey(line, part string) string { return line + "\x00" + part }

// Newer is what the edits that a repeat must go before have set. The zero value has none.
// Each entry is the hash of a line or a part, with newerFlags in its last byte, and they ascend.
type Newer []uint64

type newerFlags byte

const (
	// partSet marks a part that was set.
	partSet newerFlags = 1 << iota
	// cameOrWent marks a line that was added, retired or brought back.
	cameOrWent
	// These mark a line whose place or labels were set by an edit that was too large to name which.
	somePlace, someLabel newerFlags = 4, 8
)

// NewerThanFirstTry returns nothing unless ctx is that of a repeat.
func (s *Store) NewerThanFirstTry(ctx context.Context) (Newer, error) {
	seen, placed := PositionFrom(ctx)
	first := firstTryOf(ctx)
	if !placed || first == nil {
		return nil, nil
	}
	from := min(seen.Command, *first)
	return view(s, func(r raftlog.Reader) (newer Newer, unread error) {
		err := r.Items(streamEdited, from+1, math.MaxUint64, false, func(_ uint64, edit []byte) bool {
			if binary.BigEndian.Uint64(edit) > from {
				unread = eachStoredLine(r, edit[8:], newer.add)
			}
			return unread == nil
		})
		if err != nil {
			return nil, err
		}
		slices.Sort(newer)
		return newer, unread
	})
}

func (n *Newer) add(line keyedLine) bool {
	var flags newerFlags
	if line.Firm == AllAspects {
		flags |= cameOrWent
	}
	if len(line.parts) == 0 && line.Sets&PlaceAspect != 0 {
		flags |= somePlace
	}
	if len(line.parts) == 0 && line.Sets&LabelsAspect != 0 {
		flags |= someLabel
	}
	if flags != 0 {
		*n = append(*n, uint64(line.hash)<<8|uint64(flags))
	}
	for key := range slices.Chunk(line.parts, lineKeySize) {
		*n = append(*n, uint64(key.first())<<8|uint64(partSet))
	}
	return true
}

func (n Newer) has(key string, wanted newerFlags) bool {
	if len(n) == 0 {
		return false
	}
	hash := hashLine(key)
	for at, _ := slices.BinarySearch(n, uint64(hash)<<8); at < len(n) && lineHash(n[at]>>8) == hash; at++ {
		if newerFlags(n[at])&wanted != 0 {
			return true
		}
	}
	return false
}

func (n Newer) set(line, part string) bool { return len(n) > 0 && n.has(partKey(line, part), partSet) }

// Retired takes a line that is absent now, and reports whether a newer edit made it so.
func (n Newer) Retired(line string) bool { return n.has(line, cameOrWent) }

// Listed takes a line that is present now, and reports whether a newer edit would have brought it back after a retirement.
func (n Newer) Listed(line string) bool {
	return n.has(line, cameOrWent|somePlace|someLabel) || n.set(line, listedPart)
}

// TrimPlace takes out of a row the levels of its place that newer edits have set.
func (n Newer) TrimPlace(row *topology.Row) {
	for _, part := range placeParts(row) {
		if *part.value != nil && n.set(row.Line, part.name) {
			*part.value = nil
		}
	}
}

// Permits refuses to change some aspects of a line, if a newer edit has set them and it cannot be told in which parts.
func (n Newer) Permits(line string, changed Aspects) error {
	if changed&PlaceAspect != 0 && n.has(line, somePlace) || changed&LabelsAspect != 0 && n.has(line, someLabel) {
		return Refusal(fmt.Sprintf("a newer large edit has set the place or labels of line %.200q, which this one would undo. Nothing was changed", line))
	}
	return nil
}
