package incidents

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

var (
	costLines = flag.Int("lines", 2_000_000, "the lines of BenchmarkCost's network")
	costQuiet = flag.Int("quiet", 40, "its ordinary windows before any trouble")
)

// BenchmarkCost prints the leader's time and memory through a cluster's start and
// its worst windows, and the cost of a takeover after each. Run it with -benchtime 1x.
func BenchmarkCost(b *testing.B) {
	lines, random := *costLines, rand.New(rand.NewPCG(1, 1))
	some := func(share float64) (ids []uint32) {
		for line := int(random.ExpFloat64() / share); line < lines; line += 1 + int(random.ExpFloat64()/share) {
			ids = append(ids, uint32(line))
		}
		return ids
	}
	m := newMeter(b, lines)
	all, off, broken := m.Head().Current.Inventory.ActiveIDs(), some(0.02), some(0.003)
	dark := slices.Compact(slices.Sorted(slices.Values(append(some(0.15), off...))))
	ordinary := func() *state.Decide { return m.decide(broken, off, some(0.00001)...) }
	allBlind := func() *state.Decide { return m.decide(nil, all) }
	var flapping []uint32
	for n := range 20 * topology.LinesPerPort {
		flapping = append(flapping, all[n/topology.LinesPerPort*(lines/20/topology.LinesPerPort*topology.LinesPerPort)+n%topology.LinesPerPort])
	}
	flapping = slices.Compact(slices.Sorted(slices.Values(append(flapping, broken...))))
	fmt.Println("windows                   mean    worst  to apply  garbage     held | takeover  garbage")
	for b.Loop() {
		m.phase("all blind from the start", 20, allBlind)
		m.phase("ordinary, after that", 40, ordinary)
		m.phase("ordinary", *costQuiet, ordinary)
		m.phase("all blind", 6, allBlind)
		m.phase("ordinary, after that", 40, ordinary)
		m.phase("15% blind, scattered", 6, func() *state.Decide { return m.decide(broken, dark) })
		m.phase("ordinary, after that", 40, ordinary)
		m.phase("storm", 4, func() *state.Decide { return m.decide(all, off) })
		m.phase("ordinary, after that", 40, ordinary)
		m.phase("twenty ports are down", 35, func() *state.Decide { return m.decide(flapping, off) })
		m.phase("they recover", 8, ordinary)
		m.phase("they flap", 2, func() *state.Decide { return m.decide(flapping, off) })
		m.phase("they recover", 8, ordinary)
		m.phase("storm, over those", 2, func() *state.Decide { return m.decide(all, off) })
	}
}

type meter struct {
	*statetest.Replica
	ctx      context.Context // ends the fetches of evidence with the benchmark
	pass     *pass
	applying time.Duration // every replica spends this, between windows' commands
}

func newMeter(b *testing.B, lines int) *meter {
	epoch := must.Get(placement.Synthetic(lines, 21, 21, placement.Key{}))
	m := &meter{ctx: b.Context(), Replica: statetest.New(b, wire.Schedule{Window: 10 * time.Second}, epoch, 1000)}
	m.takeOver()
	return m
}

func (m *meter) takeOver() {
	m.pass = &pass{fetches: new(sync.WaitGroup), Runner: &Runner{
		Store: m.Store, Now: time.Now, Policy: incident.DefaultPolicy(), Logger: slog.New(slog.DiscardHandler), Holds: NewHolds(),
		Evidence: func(context.Context, int64, uint32) ([]wire.Testimony, error) { return nil, errNoTestimony },
		Why:      func(context.Context, int64, uint32, []wire.Testimony) wire.Reason { return wire.Reason{} },
		Commit: func(_ context.Context, command state.Command) ([]byte, error) {
			defer func(began time.Time) { m.applying = time.Since(began) }(time.Now())
			return m.Commit(command)
		},
		CommitAll: func(_ context.Context, commands []state.Command) (outcome []byte, err error) {
			for _, command := range commands {
				outcome, err = m.Commit(command)
			}
			return outcome, err
		},
	}}
	m.pass.errands = &errands{yield: m.pass.yield, running: m.pass.fetches}
	must.Do(m.pass.resume(m.ctx, m.Head()))
}

func (m *meter) decide(faulty, blind []uint32, weak ...uint32) *state.Decide {
	alerts, rest := make([]wire.Alert, 0, len(faulty)), blind
	for _, line := range faulty {
		for len(rest) > 0 && rest[0] < line {
			rest = rest[1:]
		}
		if len(rest) == 0 || rest[0] != line {
			alerts = append(alerts, wire.Alert{Line: line, E: wire.StrengthOf(1e11)})
		}
	}
	for _, line := range weak {
		alerts = append(alerts, wire.Alert{Line: line, E: wire.StrengthOf(1e5)})
	}
	slices.SortStableFunc(alerts, func(a, b wire.Alert) int { return cmp.Compare(a.Line, b.Line) })
	alerts = slices.CompactFunc(alerts, func(a, b wire.Alert) bool { return a.Line == b.Line })
	return state.NewDecide(m.Head().Last+1, 1, alerts, blind, nil, 0)
}

func (m *meter) phase(name string, windows int, next func() *state.Decide) {
	var total, worst, applying time.Duration
	var garbage uint64
	for range windows {
		decide := next()
		must.Get(m.Commit(decide))
		must.Get(m.Commit(&state.AppendRecord{Window: decide.Window}))
		m.applying = 0
		took, allocated := cost(func() { must.Do(m.pass.step(m.ctx, decide.Window)) })
		total, worst, applying, garbage = total+took, max(worst, took), max(applying, m.applying), max(garbage, allocated)
	}
	held := live()
	m.pass = nil
	held -= live()
	took, allocated := cost(func() {
		m.takeOver()
		for window := max(m.pass.committed+1, m.Head().Oldest); window <= m.Head().Last; window++ {
			must.Do(m.pass.step(m.ctx, window))
		}
	})
	fmt.Printf("%-24s %5d ms %5d ms %6d ms %4d MiB %4d MiB | %5d ms %4d MiB\n", name, total.Milliseconds()/int64(windows),
		worst.Milliseconds(), applying.Milliseconds(), garbage>>20, held>>20, took.Milliseconds(), allocated>>20)
}

func cost(work func()) (took time.Duration, allocated uint64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began := time.Now()
	work()
	took = time.Since(began)
	runtime.ReadMemStats(&after)
	return took, after.TotalAlloc - before.TotalAlloc
}

func live() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
