package suspects

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

func TestABallotHasEachLineAtItsLevels(t *testing.T) {
	const cut = 7000
	random, levels := rand.New(rand.NewPCG(1, 1)), []fdr.P{cut, marked, fdr.Strong, flagrant}
	var got ballot
	for range 500 {
		size, skipOneIn, least := 1+random.IntN(300), 2<<random.IntN(10), random.IntN(len(levels))
		near := levels[least : least+1+random.IntN(len(levels)-least)]
		report, want := new(fdr.Report), make(ballot, (size+63)/64)
		for line := range uint32(size) {
			v, bit := &want[line/64], uint64(1)<<(line%64)
			if random.IntN(skipOneIn) == 0 {
				report.NoData, v.noData = append(report.NoData, line), v.noData|bit
				continue
			}
			value := near[random.IntN(len(near))] - fdr.P(random.IntN(skipOneIn)/(skipOneIn-1))
			report.Lines, report.P = append(report.Lines, line), append(report.P, value)
			for i, set := range []*uint64{&v.listed, &v.marked, &v.strong, &v.flagrant} {
				if value >= levels[i] {
					*set |= bit
				}
			}
		}
		if got.fill(size, report, cut); !slices.Equal(got, want) {
			t.Fatalf("the ballot of %v is %x, want %x", report, got, want)
		}
	}
}
