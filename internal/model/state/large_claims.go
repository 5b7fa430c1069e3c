package state

import (
	"context"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// The guard keeps the LineKeys of every edit for a while (inventory_order.go). Those of a large edit would be one write of
// many megabytes, and as long a read for each small edit that follows. So they are stored in steps, as chunks that each have
// one range of hashes. The edit's item in streamEdited only says where those are.

// streamClaims has the chunks: claimsFormat, and ascending LineKeys.
const streamClaims raftlog.Stream = 33

// keyClaims has the claimChunks that were started last.
var keyClaims = []byte("edit-claims")

const (
	claimsFormat = 1
	chunkKeys    = 1 << 12
	stepChunks   = 30
)

// claimChunks locates a large edit's claims. The zero value has none.
type claimChunks struct {
	First uint64 `json:"first"`
	Count uint32 `json:"count"`
}

// claimChunksSize is no multiple of lineKeySize, which tells them from keys in streamEdited.
const claimChunksSize = 12

func (c claimChunks) end() uint64 { return c.First + uint64(c.Count) }

func (c claimChunks) encode() LineKeys {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, c.First), c.Count)
}

func decodeClaimChunks(stored LineKeys) claimChunks {
	return claimChunks{binary.BigEndian.Uint64(stored), binary.BigEndian.Uint32(stored[8:])}
}

// chunkOf returns which of so many chunks has a key.
func chunkOf(key uint64, chunks uint32) uint32 {
	chunk, _ := bits.Mul64(key&^0xff, uint64(chunks))
	return uint32(chunk)
}

// cut splits off the keys that belong before some chunk.
func (k Claims) cut(chunk, chunks uint32) (before, rest Claims) {
	at := sort.Search(len(k), func(i int) bool { return chunkOf(k[i], chunks) >= chunk })
	return k[:at], k[at:]
}

func (k Claims) appendTo(keys []byte) []byte {
	keys = slices.Grow(keys, lineKeySize*len(k))
	for _, key := range k {
		if byte(key) != 0 { // A part's own key means nothing away from its line's.
			keys = binary.LittleEndian.AppendUint64(keys, key)
		}
	}
	return keys
}

// meeting visits as many of a stored edit's keys as it takes to find all that concern the same lines as k.
func (k Claims) meeting(r raftlog.Reader, stored LineKeys, visit func(keyedLine) bool) error {
	if len(stored) != claimChunksSize {
		stored.all(visit)
		return nil
	}
	chunks := decodeClaimChunks(stored)
	for len(k) > 0 {
		chunk := chunkOf(k[0], chunks.Count)
		if err := chunks.visit(r, chunk, visit); err != nil {
			return err
		}
		_, k = k.cut(chunk+1, chunks.Count)
	}
	return nil
}

// eachStoredLine visits all of a stored edit's keys.
func eachStoredLine(r raftlog.Reader, stored LineKeys, visit func(keyedLine) bool) error {
	if len(stored) != claimChunksSize {
		stored.all(visit)
		return nil
	}
	chunks := decodeClaimChunks(stored)
	for chunk := range chunks.Count {
		if err := chunks.visit(r, chunk, visit); err != nil {
			return err
		}
	}
	return nil
}

func (c claimChunks) visit(r raftlog.Reader, chunk uint32, visit func(keyedLine) bool) error {
	item, err := r.Item(streamClaims, c.First+uint64(chunk))
	if err != nil {
		return err
	}
	if len(item) == 0 || item[0] != claimsFormat { // Nobody can say which edit goes first.
		return ErrOvertaken
	}
	LineKeys(item[1:]).all(visit)
	return nil
}

// OrderLargeEdit does for a request's large edit, which has begun at a position, what the guard does for a small one.
// It returns a function that takes out of some of its edits what newer ones have set.
func (s *Store) OrderLargeEdit(ctx context.Context, lines Claims, begun Position) (func(*topology.Inventory, facts.Edits) facts.Edits, error) {
	var newer newerEdits
	var err error
	if seen, placed := PositionFrom(ctx); placed {
		g := &guarded{Seen: seen, FirstTry: firstTryOf(ctx)}
		newer, err = view(s, func(r raftlog.Reader) (newerEdits, error) { return g.order(r, lines, begun.Command) })
	}
	return newer.trimAll, err
}

// ClaimEdit stores some chunks of a large edit's claims. A repeat does nothing.
type ClaimEdit struct {
	ID uint64 `json:"id"`
	// From is the first of its stepChunks, among so many Chunks in all.
	From   uint32 `json:"from"`
	Chunks uint32 `json:"chunks"`
	keys   []byte
}

// Steps yields the commands that store the claims of the large edit with some id.
func (k Claims) Steps(id uint64) iter.Seq[Command] {
	return func(yield func(Command) bool) {
		chunks := uint32((len(k) + chunkKeys - 1) / chunkKeys)
		for from, rest := uint32(0), k; from < chunks; from += stepChunks {
			var some Claims
			some, rest = rest.cut(from+stepChunks, chunks)
			if !yield(&ClaimEdit{ID: id, From: from, Chunks: chunks, keys: some.appendTo(nil)}) {
				return
			}
		}
	}
}

// Kind implements Command.
func (*ClaimEdit) Kind() Kind { return 3040 }

func (s *ClaimEdit) bulk() *[]byte { return &s.keys }

func (s *ClaimEdit) apply(c *change) ([]byte, error) {
	e, ours := c.head.building(s.ID)
	switch {
	case !ours || s.From > e.Claimed || e.Claimed > 0 && s.Chunks != e.Claims.Count:
		return nil, ErrOvertaken
	case s.From < e.Claimed:
		return nil, nil
	case s.From == 0:
		var last claimChunks
		if err := load(c.tx, keyClaims, &last); err != nil {
			return nil, err
		}
		e.Claims = claimChunks{max(1, last.end()), s.Chunks}
		if err := c.save(keyClaims, e.Claims); err != nil {
			return nil, err
		}
	}
	for rest := LineKeys(s.keys).Sorted(); e.Claimed < min(s.From+stepChunks, s.Chunks); e.Claimed++ {
		var chunk Claims
		chunk, rest = rest.cut(e.Claimed+1, s.Chunks)
		c.tx.Append(streamClaims, e.Claims.First+uint64(e.Claimed), chunk.appendTo([]byte{claimsFormat}))
	}
	return nil, c.saveLargeEdit(e)
}

// claimsInUse returns the first chunk that the latest edit, which has some keys, or a later one can refer to.
func (c *change) claimsInUse(latest LineKeys) (uint64, error) {
	var last claimChunks
	err := load(c.tx, keyClaims, &last)
	if c.head.LargeEdit != nil || len(latest) == claimChunksSize {
		return last.First, err
	}
	return last.end(), err
}
