package admin

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

var benchLines = flag.Int("lines", 50_000, "the size of the inventory that the benchmarks edit")

// A meter is a desk that notes what commands cost its replica.
type meter struct {
	*desk
	random *rand.Rand
	// loose gives new lines no place, which spares the planner a look at every line.
	loose    bool
	logBytes int
	applying []time.Duration
}

func newMeter(b testing.TB) *meter {
	rule := must.Get(fdr.DefaultParams(*benchLines, 21, placement.DefaultAlpha))
	epoch := must.Get(placement.NewEpoch(topology.SyntheticInventory(*benchLines), placement.SyntheticCollectors(*benchLines*3/500), rule, placement.Key{}))
	m := &meter{desk: &desk{replica: statetest.New(b, wire.Schedule{Window: 10 * time.Second}, epoch, 1000)}, random: rand.New(rand.NewPCG(1, 2))}
	m.Planner = New(m.replica.Store, m, slog.New(slog.DiscardHandler))
	return m
}

func (m *meter) Submit(_ context.Context, command state.Command) (result []byte, err error) {
	m.logBytes += len(must.Get(state.Encode(command)))
	m.applying = append(m.applying, timed(func() { result, err = m.replica.Commit(command) }))
	return result, err
}

func timed(work func()) time.Duration {
	began := time.Now()
	work()
	return time.Since(began)
}

// edit adds lines with random names, ports and addresses, and retires random lines.
func (m *meter) edit(added, retired int) {
	var edit client.InventoryEdit
	for range added {
		place := m.store.Head().Current.Inventory.Place(m.random.Uint32N(uint32(*benchLines)))
		if m.loose {
			place = topology.Place{}
		}
		address := fmt.Sprintf("10.%d.%d.%d", m.random.IntN(256), m.random.IntN(256), m.random.IntN(256))
		edit.Put = append(edit.Put, client.LinePut{Line: fmt.Sprintf("sub-%012d", m.random.IntN(1e12)), Region: &place.Region, Node: &place.Node, Port: &place.Port, Address: &address})
	}
	for range retired {
		edit.Retire = append(edit.Retire, fmt.Sprint("line-", m.random.IntN(*benchLines)))
	}
	must.Get(m.Patch(context.Background(), edit, state.Mark{}))
}

// decide returns how long the replica takes over a calm window.
func (m *meter) decide(b *testing.B) time.Duration {
	head := m.store.Head()
	return timed(func() {
		m.replica.Must(b, state.NewDecide(head.Last+1, head.Current.Number, nil, nil, nil, 0), &state.AppendRecord{Window: head.Last + 1})
	})
}

func reportSpread(b *testing.B, times []time.Duration, unit string) {
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1000, unit+"-ms")
	b.ReportMetric(slices.Max(times).Seconds()*1000, "most-"+unit+"-ms")
}

// BenchmarkEdit times a whole request. A window that follows it in the log waits for apply-ms at most.
func BenchmarkEdit(b *testing.B) {
	m := newMeter(b)
	b.Log("the first edit, which builds the indexes, takes", timed(func() { m.edit(1, 1) }))
	for _, rotating := range []bool{false, true} {
		if rotating {
			m.logBytes, m.applying = 0, nil
			must.Get(m.Change(b.Context(), client.ChangeRequest{Rotate: true}, state.Mark{}))
			b.Log("a step of a rotation takes", m.logBytes, "bytes, and on each replica", m.applying)
		}
		for _, size := range [][2]int{{0, 0}, {10, 10}, {500, 500}, {10_000, 0}} {
			b.Run(fmt.Sprintf("rotating=%v/added=%d/retired=%d", rotating, size[0], size[1]), func(b *testing.B) {
				var windows []time.Duration
				m.logBytes, m.applying = 0, []time.Duration{0}
				for b.Loop() {
					m.edit(size[0], size[1])
					b.StopTimer()
					windows = append(windows, m.decide(b))
					b.StartTimer()
				}
				b.ReportMetric(float64(m.logBytes/b.N), "log-B/op")
				reportSpread(b, m.applying, "apply")
				reportSpread(b, windows, "window")
			})
		}
	}
}

// BenchmarkRestartAfterEdits makes small edits until a checkpoint is due, which is when a restart has most to read.
func BenchmarkRestartAfterEdits(b *testing.B) {
	m := newMeter(b)
	measure := func(when string) {
		b.Run(when, func(b *testing.B) {
			runtime.GC()
			var restarted *statetest.Replica
			for b.Loop() {
				restarted = m.replica.Restarted(b)
			}
			b.ReportMetric(timed(func() { must.Get(restarted.LinesIn(1)) }).Seconds()*1000, "oldest-lines-ms")
		})
	}
	measure("fresh")
	for m.loose = true; !m.store.Head().CheckpointDue(); {
		m.edit(10, 10)
	}
	m.decide(b)
	b.Log(len(m.applying), "edits take", m.logBytes, "bytes")
	measure("checkpoint due")
	m.logBytes, m.applying = 0, nil
	must.Do(m.submit(b.Context(), must.Get(state.NewCheckpoint(m.store.Head())), true))
	b.Log("the checkpoint takes", m.logBytes, "bytes, and holds up a replica for at most", slices.Max(m.applying))
	measure("checkpointed")
}
