package incident

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

func TestPlanesAgreeWithAPastForEachLine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const most = 200
		var p planes
		var always lineset.Bitmap
		var want [most]past
		issued, dark := 0, map[int]bool{}
		for range rapid.IntRange(1, 2*Memory).Draw(t, "windows") {
			ids := rapid.IntRange(issued, min(most, issued+70)).Draw(t, "ids")
			for _, line := range rapid.SliceOfN(rapid.IntRange(0, most), 0, 9).Draw(t, "changes") {
				dark[line] = !dark[line]
			}
			marked := lineset.NewBitmap(ids)
			for line := range ids {
				if want[line] <<= 1; dark[line] {
					marked.Add(uint32(line))
					if want[line] |= 1; line >= issued {
						want[line] = ^past(0)
					}
				}
			}
			p.push(marked)
			p.backfill(marked, issued)
			issued, always = ids, p.always(always)
			for line, marks := range want {
				if got := p.past(uint32(line)); got != marks || line < ids && (p.fitful(line/64)>>(line%64)&1 != 0) != (marks.runs() >= 4) {
					t.Fatalf("line %d has %032b, want %032b", line, got, marks)
				}
				if always.Has(uint32(line)) != (marks == ^past(0)) {
					t.Fatalf("line %d has %032b, and is always marked: %t", line, marks, always.Has(uint32(line)))
				}
			}
		}
	})
}
