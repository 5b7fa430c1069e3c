package facts

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// An edit that is large for its table reads it whole, and any other walks the index. One far line makes every edit small.
func TestLargeAndSmallEditsSettleOwnersAlike(t *testing.T) {
	t.Parallel()
	const lines = 500
	random := rand.New(rand.NewPCG(3, 4))
	var tables [2]*Table
	var indexes [2]*Index
	for i, far := range []uint32{lines, 100 * lines} {
		draft := NewDraft()
		must.Do(draft.Put(far, at("192.0.2.1")))
		tables[i] = draft.Table()
		indexes[i] = NewIndex(tables[i])
	}
	for revision := uint64(2); revision < 200; revision += 2 {
		var edits []Edit
		for _, line := range random.Perm(lines)[:1+random.IntN(lines/4)] {
			edit := Edit{Line: uint32(line), Retire: random.IntN(10) == 0}
			edit.Patch = at(fmt.Sprintf("10.0.%d.%d%s", random.IntN(3), random.IntN(256), []string{"", ":80", ":81"}[random.IntN(3)]))
			edit.Since = Since(random.IntN(2) * random.IntN(int(revision)))
			edits = append(edits, edit)
		}
		for i, list := range []Edits{encoded(edits...).Sorted(), encoded(edits...)} {
			if tables[i] = must.Get(tables[i].Amend(indexes[i], revision, list.All)).Table; revision == 50 {
				tables[i] = tables[i].MarkSharing(indexes[i], revision+1).Table
			}
		}
		for line := range uint32(lines) {
			if a, b := tables[0].row(line), tables[1].row(line); a != b {
				t.Fatalf("revision %d, line %d: %+v is not %+v", revision, line, a, b)
			}
		}
	}
	if len(tables[0].Displaced()) == 0 {
		t.Error("no line was displaced")
	}
}
