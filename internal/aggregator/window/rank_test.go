package window

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A madeUpStorm covers a random share of the lines. Each has a level between two p-values, and its collectors differ by up to a factor of ten.
type madeUpStorm struct {
	name                      string
	share, weakest, strongest float64
}

// batch returns a committee's reports, of which three are missing and one floods.
func (s madeUpStorm) batch(committee, lines int, random *rand.Rand) reports.Batch {
	var storm fdr.Report
	for position := range uint32(lines) {
		if random.Float64() < s.share {
			level := s.weakest * math.Pow(s.strongest/s.weakest, random.Float64())
			storm.Lines, storm.P = append(storm.Lines, position), append(storm.P, must.Get(fdr.ParseP(level)))
		}
	}
	batch := reports.Batch{Pick: reports.Pick{Committee: committee, Seats: 1<<18 - 1}, Findings: make([]wire.Findings, 21)}
	for seat := range 18 {
		report := fdr.Report{Lines: storm.Lines}
		for _, level := range storm.P {
			report.P = append(report.P, level+fdr.P(random.IntN(3400)))
		}
		if seat > 0 {
			report.Coarsen()
		}
		batch.Findings[seat] = wire.AppendFindings(nil, &report)
	}
	return batch
}

// Each step of a storm at full size, for all committees together on one core.
func BenchmarkStorm(b *testing.B) {
	const seats = 1<<21 - 1
	epoch := must.Get(placement.Synthetic(2_000_000, 12_000, 21, placement.Key{}))
	head := &state.Head{Setup: state.Setup{Schedule: wire.Schedule{Window: 10 * time.Second}}, Current: &state.ActiveEpoch{Epoch: epoch, Merger: must.Get(fdr.NewRule(epoch.Rule))}}
	for _, storm := range []madeUpStorm{{"dead", 1, 1e-14, 1e-14}, {"varied", 1, 1e-4, 1e-14}, {"half", 0.5, 1e-4, 1e-14}, {"weak", 0.5, 3e-3, 1e-6}} {
		random, batches := rand.New(rand.NewPCG(6, 2)), make([]reports.Batch, len(epoch.Committees))
		for i, committee := range epoch.Committees {
			batches[i] = storm.batch(i, len(committee.Lines), random)
		}
		all := delivery{Views: make([]packedView, len(batches))}
		var leader *tally
		var set *rankedSet
		step := func(name string, do func() (bytes int)) {
			do() // The next step needs its result, even if this one is not asked for.
			b.Run(storm.name+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					b.ReportMetric(float64(do())/1e6, "MB-sent")
				}
			})
		}
		step("check", func() (bytes int) {
			var report fdr.Report
			for i, batch := range batches {
				for _, findings := range batch.Findings[:18] {
					must.Do(findings.Decode(&report, len(epoch.Committees[i].Lines)))
					bytes += len(findings)
				}
			}
			return bytes
		})
		step("merge", func() (bytes int) {
			for i, batch := range batches {
				all.Views[i] = mergeBatch(head.Current, batch, seats, seats)
				bytes += len(all.Views[i].Lists) + len(all.Views[i].Possible)
			}
			return bytes
		})
		step("rank", func() int {
			leader = newTally(head, reports.Key{}, 1)
			leader.committees[0].away = seats // So weak lines may be in doubt.
			must.Do(leader.take(1, time.Time{}, &all))
			set = leader.rank()
			return len(set.Packed)
		})
		step("reopen", func() int {
			reopened := newTally(head, reports.Key{}, 1)
			alerts, _, err := wire.CutAlertList(set.Packed, epoch.Inventory.Len())
			must.Do(err)
			reopened.reopen(&alerts, set.Undecided)
			return 0
		})
	}
}
