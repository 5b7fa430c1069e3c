package places

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// listedAt is the largest p-value that is reported. It would about alert alone among two million lines.
	// Weaker ones would get in whenever many places alert, and they lean hardest on the nulls.
	listedAt = 1e-9
	// clearAt is the p-value that alerts even if the largest minority hides the fault.
	clearAt = 1e-12
	// kinds is how many tests share a place's plain key: scattered loss, and the gauges.
	kinds = 2
)

// clearEvidence is the logarithm of the e-value that gives clearAt.
var clearEvidence = -math.Log(clearAt)

// A Finding is one test's evidence against a place.
type Finding struct {
	Key fdr.PlaceKey
	// Dead says that none of its lines answers. Otherwise they are worse, and Reason says how.
	Dead   bool
	P      float64
	Reason wire.Reason
	// Answered has the lines of a dead place that have ever answered a ping. The silence says nothing of the others.
	Answered []string
}

// Listed returns what a report on so many lines says of some findings, which it sorts with the strongest first.
func Listed(findings []Finding, lines int) (listed []fdr.PlaceP) {
	slices.SortStableFunc(findings, func(a, b Finding) int { return cmp.Compare(a.P, b.P) })
	dead, seen := map[fdr.PlaceKey]bool{}, map[fdr.PlaceKey]bool{}
	var spare []fdr.PlaceP // A report has room for one entry on each pool. That a dead one is degraded too gets what is left.
	for _, f := range findings {
		dead[f.Key] = dead[f.Key] || f.Dead && f.P <= listedAt
	}
	for _, f := range findings {
		key, value := f.Key, kinds*f.P
		if f.Dead {
			key, value = f.Key.Dead(), f.P
		}
		if value > listedAt || seen[key] {
			continue
		}
		seen[key] = true
		p, _ := fdr.ParseP(value) // It is between 0 and 1.
		if dead[key] {
			spare = append(spare, fdr.PlaceP{Key: key, P: p})
		} else {
			listed = append(listed, fdr.PlaceP{Key: key, P: p})
		}
	}
	listed = append(listed, spare...)
	listed = listed[:min(len(listed), wire.MaxPlaces(lines))]
	slices.SortFunc(listed, func(a, b fdr.PlaceP) int { return cmp.Compare(a.Key, b.Key) })
	return listed
}

// kept returns the share of an e-value's distance from 1 that is left after some time. Only the clock may set that: see the proof.
func kept(elapsed, memory time.Duration) float64 {
	return math.Exp(-float64(max(elapsed, 0)) / float64(memory))
}

// fade moves an e-value towards 1, which lets it grow from whenever a fault begins.
func fade(e, kept float64) float64 { return 1 + (e-1)*kept }

// Redundant reports whether most of a pool's lines are clear faults by themselves. Its findings would then only lengthen a storm's reports.
func Redundant(lines []int, values []float64) bool {
	faults := 0
	for _, line := range lines {
		if values[line] <= clearAt {
			faults++
		}
	}
	return 2*faults > len(lines)
}
