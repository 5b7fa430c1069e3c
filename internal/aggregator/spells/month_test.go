package spells

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	carrierLines = 2_000_000
	month        = 30 * 8640
)

// A carrier has 2,000 faulty and 10,000 blind lines, anywhere. In each window 100 of either are replaced.
type carrier struct {
	*rand.Rand
	faulty, blind []uint32
}

func (c *carrier) next() state.Trouble {
	churn := func(lines []uint32, size int) []uint32 {
		var flips []uint32
		for range min(100, len(lines)) {
			flips = append(flips, lines[c.IntN(len(lines))])
		}
		for range size - len(lines) + len(flips) {
			flips = append(flips, c.Uint32N(carrierLines))
		}
		slices.Sort(flips)
		return lineset.Xor(lines, slices.Compact(flips))
	}
	c.faulty, c.blind = churn(c.faulty, 2000), churn(c.blind, 10_000)
	return state.Trouble{Faulty: lineset.SetOf(c.faulty...), Blind: lineset.SetOf(c.blind...)}
}

// aMonth also has 1,000 lines moved a day, and 3,000 silences. To be quick to make, it repeats a few
// chapters, and has windows only for its last hour, which has no chapter yet.
func aMonth(b *testing.B) (_ *statetest.Replica, bytes int) {
	lines := topology.SyntheticInventory(carrierLines)
	r, c := found(b, lines, 1700), carrier{Rand: rand.New(rand.NewPCG(1, 1))}
	decide(b, r, nil, nil, nil)
	r.Must(b, &state.Lose{Through: first + month - state.ChapterWindows})
	var some []chapter
	for w := new(writer); len(some) < 12; {
		if w.to%8 == 0 {
			w.event(placed, c.Int64N(carrierLines), c.Int64N(int64(lines.PlaceCount())))
		}
		if w.add(c.next()); w.full() {
			some = append(some, w.finish())
		}
	}
	for from, i := int64(first), 0; from <= r.Head().Last; i++ {
		next := some[i%len(some)]
		next.from, next.to = from, min(from+next.to-next.from, r.Head().Last+1)
		r.Must(b, keeping(next))
		from, bytes = next.to, bytes+len(next.events)+len(next.spells)
	}
	for r.Head().Last < first+month-1 {
		trouble := c.next()
		decide(b, r, trouble.Faulty.IDs(), trouble.Blind.IDs(), nil)
	}
	for i := range 3000 {
		line, from := c.Uint32N(carrierLines), schedule.Start(first+c.Int64N(month))
		place := []incident.Place{{Node: lines.Place(line).Node}, {Line: lines.Name(line)}}[i%2]
		if i%1000 == 0 {
			place = incident.Place{}
		}
		r.Must(b, &state.AddSilence{StatedFrom: from, Silence: incident.Silence{Place: place, From: from, Until: from.Add(2 * time.Hour), Created: incident.Stamp{At: from}}})
	}
	return r, bytes
}

func BenchmarkAMonthOfTwoMillionLines(b *testing.B) {
	r, bytes := aMonth(b)
	for _, by := range []Level{ByRegion, ByLine} {
		b.Run("by "+string(by), func(b *testing.B) {
			for b.Loop() {
				whole := must.Get(ledger(r).Count(b.Context(), Query{From: schedule.Start(first), To: schedule.Start(first + month), By: by})).Whole
				b.ReportMetric(float64(whole.Faulty)/month/1e4, "faulty-lines")
			}
			b.ReportMetric(float64(bytes)/1e6, "stored-MB")
		})
	}
	b.Run("condensing a window", func(b *testing.B) {
		w := new(writer)
		for b.Loop() {
			if w.store == nil || w.to > r.Head().Last {
				w = must.Get(newWriter(r.Store, r.Head().Last-300))
			}
			must.Do(w.read())
		}
	})
}

func BenchmarkAReportOfStorms(b *testing.B) {
	lines := topology.SyntheticInventory(carrierLines)
	r, random := found(b, lines, 1700), rand.New(rand.NewPCG(1, 2))
	for range 5 {
		decide(b, r, lines.ActiveIDs()[random.IntN(carrierLines/2):], nil, nil)
		decide(b, r, nil, nil, nil)
	}
	for _, by := range []Level{ByRegion, ByLine} {
		b.Run("by "+string(by), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must.Get(ledger(r).Count(b.Context(), Query{From: schedule.Start(first), To: schedule.End(r.Head().Last), By: by}))
			}
		})
	}
}
