package admin

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkReaddressingEveryLine reports for how long windows wait.
func BenchmarkReaddressingEveryLine(b *testing.B) {
	m := newMeter(b)
	for b.Loop() {
		must.Get(m.Patch(b.Context(), client.InventoryEdit{Put: readdressed(m.random.Perm(*benchLines), 1)}, state.Mark{}))
	}
	b.ReportMetric(slices.Max(m.applying).Seconds(), "s-applying")
}

// BenchmarkLargeEditsOfLines does the same for edits that rewire, add, retire and bring back about half as many lines as there are.
func BenchmarkLargeEditsOfLines(b *testing.B) {
	m := newMeter(b)
	edits := map[string]*client.InventoryEdit{"rewire": {}, "add": {}, "retire": {}, "return": {}}
	for i, row := range readdressed(m.random.Perm(*benchLines)[:*benchLines/2], 1) {
		edits["retire"].Retire = append(edits["retire"].Retire, row.Line)
		edits["return"].Put = append(edits["return"].Put, client.LinePut{Line: row.Line})
		row.Port = new(fmt.Sprint("port-", i%7))
		edits["rewire"].Put = append(edits["rewire"].Put, row)
		row.Line, row.Node = fmt.Sprintf("sub-%06d-%d", m.random.IntN(1e6), i), new(fmt.Sprint("new-", i/200))
		row.Address = new(fmt.Sprintf("2001:db8::%x:%x", i>>16, i&0xffff))
		edits["add"].Put = append(edits["add"].Put, row)
	}
	for _, name := range []string{"rewire", "add", "retire", "return"} {
		m.applying, edits[name].AcceptRisks = nil, true
		took := timed(func() { must.Get(m.Patch(b.Context(), *edits[name], state.Mark{})) })
		var windows []time.Duration
		for range 100 { // Its epoch begins, and those before it are folded and dropped.
			windows = append(windows, m.decide(b))
		}
		b.Logf("%s takes %v in %d commands, the longest %v. The slowest window after it takes %v", name, took, len(m.applying), slices.Max(m.applying), slices.Max(windows))
	}
}

// readdressed gives consecutive addresses to some lines, and each IP address to so many of them.
func readdressed(lines []int, perIP int) (rows []client.LinePut) {
	for i, line := range lines {
		ip := i / perIP
		rows = append(rows, client.LinePut{Line: fmt.Sprint("line-", line), Address: new(fmt.Sprintf("10.%d.%d.%d:%d", ip>>16, ip>>8&255, ip&255, 1+i%perIP))})
	}
	return rows
}

// A scale is a meter that counts the bytes which its replica allocates. Unlike their time, those do not depend on the machine.
type scale struct {
	*meter
	allocated uint64
}

func (s *scale) Submit(_ context.Context, command state.Command) ([]byte, error) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result, err := s.replica.Commit(command)
	runtime.ReadMemStats(&after)
	s.allocated += after.TotalAlloc - before.TotalAlloc
	return result, err
}

// Windows wait while an edit is applied. A page of facts is about 1,000 bytes.
func TestALargeEditInAnyOrderRewritesNoPageForEachRow(t *testing.T) {
	lengthy.Test(t)
	s := &scale{meter: newMeter(t)}
	planner := New(s.store, s, s.logger)
	for _, perIP := range []int{1, 100} {
		s.allocated = 0
		rows := readdressed(s.random.Perm(*benchLines), perIP)
		must.Get(planner.Patch(t.Context(), client.InventoryEdit{Put: rows}, state.Mark{}))
		if each := int(s.allocated) / len(rows); each > 1000 {
			t.Errorf("with %d lines on each IP address, a row takes %d bytes", perIP, each)
		}
		s.replica.Must(t, new(state.MarkSharing))
	}
}

// A gauge is a meter that guards commands as an aggregator does, and notes the largest.
type gauge struct {
	*meter
	largest int
}

func (g *gauge) Submit(ctx context.Context, command state.Command) ([]byte, error) {
	command = must.Get(state.Guard(ctx, command))
	g.largest = max(g.largest, len(must.Get(state.Encode(command))))
	return g.replica.Commit(command)
}

// Heartbeats wait behind a large entry of the log.
func TestALargeEditsGuardGoesInPiecesToo(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	g := &gauge{meter: newMeter(t)}
	planner, stale := New(g.store, g, g.logger), state.WithPosition(t.Context(), g.store.Position())
	edit := client.InventoryEdit{KnownOnly: true, Put: readdressed([]int{7}, 1)}
	for i := range 200_000 {
		edit.Put = append(edit.Put, client.LinePut{Line: fmt.Sprint("unknown-", i)})
	}
	must.Get(planner.Patch(stale, edit, state.Mark{}))
	if _, err := planner.Patch(stale, edit, state.Mark{}); !errors.Is(err, state.ErrOvertaken) || g.largest > 1<<20+1000 {
		t.Errorf("a late repeat gives %v, and a command had %d bytes", err, g.largest)
	}
}
