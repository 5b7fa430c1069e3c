package suspects

import (
	"cmp"
	"maps"
	"slices"
)

// Opinion is what one aggregator makes of one committee.
type Opinion struct {
	Committee int `json:"committee"`
	// Seasoned says that it has heard enough windows to tell who is silent.
	Seasoned bool      `json:"seasoned"`
	Findings []Finding `json:"findings,omitempty"`
}

// Combine joins several aggregators' opinions into one ranking, worst first.
//
// A liar may lie to one aggregator only, so one opinion is enough to name a
// collector as contradicting. A broken link silences it at one aggregator only,
// so it is named as silent only if every seasoned opinion agrees.
func Combine(opinions []Opinion) []Finding {
	seasoned, silent, worst := map[int]int{}, map[string]int{}, map[string]Finding{}
	for _, opinion := range opinions {
		seasoned[opinion.Committee] += int(one(opinion.Seasoned))
		for _, f := range opinion.Findings {
			silent[f.Collector] += int(one(f.Stance == Silent))
			if other, known := worst[f.Collector]; !known || rank(f, other) < 0 {
				worst[f.Collector] = f
			}
		}
	}
	findings := slices.DeleteFunc(slices.SortedFunc(maps.Values(worst), rank), func(f Finding) bool {
		return f.Stance == Silent && silent[f.Collector] < seasoned[f.Committee]
	})
	suspects := map[int]int{}
	for _, f := range findings {
		suspects[f.Committee]++
	}
	for i := range findings {
		f := &findings[i]
		f.Suspects = suspects[f.Committee]
		f.NearHalf = 3*f.Suspects >= f.Seats
	}
	return findings
}

func rank(a, b Finding) int {
	return cmp.Or(
		cmp.Compare(one(a.Stance == Silent), one(b.Stance == Silent)),
		cmp.Compare(b.Score, a.Score),
		cmp.Compare(b.Lines, a.Lines),
		cmp.Compare(a.Collector, b.Collector),
	)
}
