package facts

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func numbered(n uint32) Patch {
	var a Address
	binary.BigEndian.PutUint32(a[copy(a[:], ipv4Prefix):], 10<<24+n)
	return Patch{Address: &a}
}

func BenchmarkTable(b *testing.B) {
	const lines = 2_000_000
	draft, random := NewDraft(), rand.New(rand.NewPCG(1, 1))
	for line := range uint32(lines) {
		must.Do(draft.Put(line, numbered(line)))
	}
	table := draft.Table()
	b.Run("index", func(b *testing.B) {
		for b.Loop() {
			NewIndex(table)
		}
	})
	b.Run("10000 new lines", func(b *testing.B) {
		grown, index, edits, line := table, NewIndex(table), make([]Edit, 10_000), uint32(lines)
		for b.Loop() {
			for i := range edits {
				edits[i], line = Edit{Line: line, Patch: numbered(line)}, line+1
			}
			grown = must.Get(grown.Amend(index, grown.Header().Revision+1, slices.Values(edits))).Table
		}
	})
	b.Run("250 addresses", func(b *testing.B) {
		index, edits := NewIndex(table), make([]Edit, 250)
		for b.Loop() {
			for i := range edits {
				edits[i] = Edit{Line: random.Uint32N(lines), Patch: numbered(random.Uint32N(2 * lines))}
			}
			table = must.Get(table.Amend(index, table.Header().Revision+1, slices.Values(edits))).Table
		}
	})
}
