package window

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The leader's part in a window of the large size: taking the views from the wire, and ranking them after the last.
// Committees of the same size share their view, since making 90,000 reports would take minutes.
func BenchmarkLargeLeader(b *testing.B) {
	const seats, lines = 1<<21 - 1, 20_000_000
	inventory, collectors, err := placement.SyntheticRegions(lines, 120_000, 100)
	must.Do(err)
	epoch := must.Get(placement.NewEpoch(inventory, collectors, must.Get(fdr.DefaultParams(lines, 21, placement.DefaultAlpha)), placement.Key{}))
	head := &state.Head{Setup: state.Setup{Schedule: wire.Schedule{Window: 10 * time.Second}}, Current: &state.ActiveEpoch{Epoch: epoch, Merger: must.Get(fdr.NewRule(epoch.Rule))}}
	for _, storm := range []madeUpStorm{{"calm", 0.001, 1e-5, 1e-14}, {"dead", 1, 1e-14, 1e-14}, {"ports", 1, 1e-14, 1e-14}, {"varied", 1, 1e-4, 1e-14}, {"half", 0.5, 1e-4, 1e-14}, {"weak", 0.5, 3e-3, 1e-6}} {
		b.Run(storm.name, func(b *testing.B) {
			random, bySize := rand.New(rand.NewPCG(6, 2)), map[int]packedView{}
			views := make([]packedView, len(epoch.Committees))
			for i, committee := range epoch.Committees {
				size := len(committee.Lines)
				if _, made := bySize[size]; !made {
					bySize[size] = mergeBatch(head.Current, storm.batch(i, size, random), seats, seats)
				}
				views[i] = bySize[size]
				views[i].Committee = i
				if storm.name == "ports" {
					views[i].Places = packPlaces(deadPlaces(epoch, i))
				}
			}
			var sent bytes.Buffer
			encoder := gob.NewEncoder(&sent)
			for some := range slices.Chunk(views, viewsAtOnce) {
				must.Do(encoder.Encode(&note{Delivery: &delivery{Views: some}}))
			}
			taking, ranking, slowest := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64), time.Duration(0)
			b.ReportAllocs()
			for b.Loop() {
				runtime.GC()
				began, leader := time.Now(), newTally(head, reports.Key{}, 1)
				leader.committees[0].away = seats // So weak lines may be in doubt.
				decoder := gob.NewDecoder(bytes.NewReader(sent.Bytes()))
				for range slices.Chunk(views, viewsAtOnce) {
					var n note
					must.Do(decoder.Decode(&n))
					must.Do(leader.take(1, time.Time{}, n.Delivery))
				}
				taken := time.Now()
				set := leader.rank()
				taking, ranking, slowest = min(taking, taken.Sub(began)), min(ranking, time.Since(taken)), max(slowest, time.Since(began))
				b.ReportMetric(float64(len(set.Packed))/1e6, "MB-set")
			}
			b.ReportMetric(float64(sent.Len())/1e6, "MB-views")
			b.ReportMetric(taking.Seconds()*1e3, "ms-take")
			b.ReportMetric(ranking.Seconds()*1e3, "ms-rank")
			b.ReportMetric(slowest.Seconds()*1e3, "ms-both-at-worst")
		})
	}
}

// deadPlaces calls all of a committee's ports and nodes dead.
func deadPlaces(epoch *placement.Epoch, committee int) (places []fdr.PlaceCandidate) {
	for lines := range slices.Chunk(epoch.Committees[committee].Lines, topology.LinesPerPort) {
		at := epoch.Inventory.Place(lines[0])
		for _, port := range []string{at.Port, ""} {
			places = append(places, fdr.PlaceCandidate{Key: fdr.KeyOf(at.Region, at.Node, port).Dead(), E: fdr.One << 36})
		}
	}
	slices.SortFunc(places, func(a, b fdr.PlaceCandidate) int { return cmp.Compare(a.Key, b.Key) })
	return slices.Compact(places)
}
