package window

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/must"
)

func randomListing(random *rand.Rand, lines int) (l listing) {
	share, span := random.Float64()*1.2, 1+random.IntN(fdr.LogEs)>>random.IntN(14)
	lowest, roundedFrom := random.IntN(fdr.LogEs-span+1), random.IntN(fdr.LogEs)
	for position := range uint32(lines) {
		level := lowest + random.IntN(span)
		if level >= roundedFrom {
			level &^= fineMask
		}
		if random.Float64() < share {
			l.positions, l.levels = append(l.positions, position), append(l.levels, fdr.LogE(level))
		}
	}
	return l
}

func TestAListKeepsEveryLevel(t *testing.T) {
	random := rand.New(rand.NewPCG(80, 1))
	var scratch listing
	for try := range 3000 {
		lines := random.IntN(3000) >> random.IntN(10)
		want := randomListing(random, lines)
		packed, rest, err := cutLevelled(append(want.appendTo(nil), "rest"...), lines, &scratch)
		if err != nil || string(rest) != "rest" {
			t.Fatalf("try %d: %q is left: %v", try, rest, err)
		}
		if got := packed.unpack(&scratch, lines); !slices.Equal(got.positions, want.positions) || !slices.Equal(got.levels, want.levels) {
			t.Fatalf("try %d: %v reads as %v", try, want.levels, got.levels)
		}
		if len(want.levels) > 0 && packed.allReach(slices.Min(want.levels)+1) {
			t.Fatalf("try %d: its weakest line is overlooked", try)
		}
	}
}

func TestADamagedListIsRefusedOrHasValidLevels(t *testing.T) {
	random := rand.New(rand.NewPCG(80, 2))
	var scratch listing
	for try := range 20_000 {
		lines := 1 + random.IntN(60)
		whole := randomListing(random, lines)
		data := whole.appendTo(nil)
		if _, _, err := cutLevelled(data[:random.IntN(len(data))], lines, &scratch); err == nil {
			t.Fatalf("try %d: a part passes for the whole", try)
		}
		data[random.IntN(len(data))] = byte(random.Uint32())
		if packed, _, err := cutLevelled(data, lines, &scratch); err == nil && packed.len() > 0 && slices.Max(packed.unpack(&scratch, lines).levels) >= fdr.LogEs {
			t.Fatalf("try %d: a level is out of range", try)
		}
	}
}

// Late lists go by a clear fault's level, and readers by strengths.
func TestRoundingKeepsEachStrengthAndEachClearFault(t *testing.T) {
	random := rand.New(rand.NewPCG(80, 3))
	for _, perLine := range []int{1, 3, 11, 21} {
		rule := must.Get(fdr.NewRule(must.Get(fdr.DefaultParams(20_000_000, perLine, 0.05))))
		clear, exact := rule.Clear().LogE(), make([]fdr.LogE, 5000)
		for i := range exact {
			exact[i] = clear + 300 - fdr.LogE(random.IntN(3000))
		}
		rounded := slices.Clone(exact)
		roundPlentiful(rule, rounded)
		for i, level := range rounded {
			if level > exact[i] || strengths()[level] != strengths()[exact[i]] || level < clear && clear <= exact[i] {
				t.Fatalf("with %d a line, level %d becomes %d, and a clear fault has %d", perLine, exact[i], level, clear)
			}
		}
		if slices.Equal(rounded, exact) {
			t.Errorf("with %d a line, nothing is rounded", perLine)
		}
	}
}
