package state_test

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// churn commits an edit that adds so many lines, and retires about as many at random. It may rewire another.
func churn(t testing.TB, r *statetest.Replica, random *rand.Rand, lines int) {
	head := r.Head()
	latest := head.Newest()
	editor := topology.NewEditor(latest.Inventory)
	for i := range lines {
		_, _, _ = editor.Retire(latest.Inventory.Name(random.Uint32N(uint32(latest.Inventory.Len())))) // It may be drawn twice.
		must.Get(editor.Add(fmt.Sprint("new-", head.NextNumber(), "-", i), topology.Place{Node: fmt.Sprint("node-", random.IntN(400))}))
	}
	if rewired := random.Uint32N(uint32(latest.Inventory.Len())); latest.Inventory.Active(rewired) && rewired%4 == 0 {
		_, _ = editor.Add(latest.Inventory.Name(rewired), topology.Place{Node: "node-0"}) // It may just have been retired.
	}
	plan := state.Plan{Edited: must.Get(latest.Edited(editor.Build(), head.NextNumber(), head.FirstEditable(), placement.Change{}))}
	if staged := head.Staged(); staged != nil {
		plan.Staged = must.Get(staged.Following(plan.Edited))
	}
	r.Must(t, must.Get(state.NewChangeEpoch(head, plan)))
}

// describeDuties has all of an epoch that taking and ranking reports needs.
func describeDuties(active *state.ActiveEpoch) string {
	text := fmt.Sprintln(active.Number, active.First, active.Move(), active.Merger.Params())
	for i, c := range active.Committees {
		text += fmt.Sprintln(c.Members, c.Lines, active.Revision(i), c.Edits)
	}
	for line := range uint32(700) {
		if committee, position, ok := active.Position(line); ok {
			text += fmt.Sprint(line, committee, position, " ")
		}
	}
	return text
}

// A merger has an excerpt, which it gets as one that is on the network does.
type merger struct {
	*state.Store
	teller *state.Teller
}

func (m merger) hear(head *state.Head) {
	if news := m.teller.Tell(head, nil, time.Time{}); news != nil {
		var sent bytes.Buffer
		var received state.News
		must.Do(gob.NewEncoder(&sent).Encode(news))
		must.Do(gob.NewDecoder(&sent).Decode(&received))
		must.Do(m.Take(&received))
	}
}

// Every window stays open, as beside a committee that is cut off. Most have an edit, and there are some moves.
func TestOpenWindowsKeepTheirListsOfLinesWithFewWholeEpochs(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const windows, moves = 400, 4
	r, random := faultsReplica(t, 300, 15, 3), rand.New(rand.NewPCG(1, 2))
	first, duties, follower := r.Head().Last+1, map[int64]string{}, merger{state.NewExcerpt(), state.NewTeller(nil)}
	prints, numbers := map[int64][32]byte{}, map[int64]uint64{}
	check := func(who string, head *state.Head) {
		t.Helper()
		if whole := len(slices.Collect(head.Epochs)); whole > int(head.Schedule.Horizon())+moves+3 {
			t.Errorf("%s holds %d whole epochs", who, whole)
		}
		for _, i := range random.Perm(int(head.Last - head.Final)) {
			window := head.Final + 1 + int64(i)
			active := head.EpochFor(window)
			if got := describeDuties(active); got != duties[window] {
				t.Fatalf("%s has for window %d\n%s\nand it had\n%s", who, window-first, got, duties[window])
			}
			if active.Inventory != nil && fingerprint(active.Storable()) != prints[window] {
				t.Fatalf("%s would store another epoch for window %d", who, window-first)
			}
			if head.EpochNumberFor(window) != active.Number || head.SeatsFor(window).Move() != active.Move() {
				t.Fatalf("%s has another number or other seats for window %d", who, window-first)
			}
			for c, committee := range active.Committees {
				if active.Number != head.SeatsFor(window).Number && len(committee.Lines) > max(head.LongestFolded(c), len(head.SeatsFor(window).Committees[c].Lines)) {
					t.Fatalf("%s would refuse committee %d's report on window %d as too large", who, c, window-first)
				}
			}
		}
	}
	for i := range windows {
		for range random.IntN(3) {
			churn(t, r, random, 1+random.IntN(2))
		}
		switch head := r.Head(); i % (windows / moves) {
		case 20:
			stageRotation(t, r)
		case 60:
			r.Must(t, &state.Activate{Epoch: head.Next.Move(), First: head.Last + 2})
		}
		duties[r.Head().Last+1], prints[r.Head().Last+1] = describeDuties(r.Head().Current), fingerprint(r.Head().Current.Epoch)
		numbers[r.Head().Last+1] = r.Head().Current.Number
		r.Must(t, deferThrough(r.Head().Last+1))
		follower.hear(r.Head())
	}
	for oldest := first; oldest <= r.Head().Last; oldest += 130 {
		for window := r.Head().Final + 1; window < oldest; window++ {
			r.Must(t, conclude(window, 0, true, nil))
			follower.hear(r.Head())
		}
		fresh := merger{state.NewExcerpt(), state.NewTeller(nil)}
		fresh.hear(r.Head())
		check("the voter", r.Head())
		check("a restarted one", r.Restarted(t).Head())
		check("one whose backup lacked an epoch", r.RestoredWithout(t, raftlog.Gap{Stream: 3, From: 2, To: 3}).Head())
		check("a merger", follower.Head())
		check("a new merger", fresh.Head())
		// A collector that was cut off names the list that it had then, which may be that of any window.
		for _, head := range []*state.Head{r.Head(), r.Restarted(t).Head(), follower.Head(), fresh.Head()} {
			for window := first; window < oldest; window++ {
				if got := describeDuties(head.EarlierFrom(numbers[window])); got != duties[window] {
					t.Fatalf("from window %d on, window %d has\n%s\nand it had\n%s", oldest-first, window-first, got, duties[window])
				}
			}
		}
	}
}

func TestFormerEpochsGoWithTheBacklogOrAfterAReportsLife(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	r, random := faultsReplica(t, 30, 15, 3), rand.New(rand.NewPCG(1, 2))
	endUpTo := func(window int64) {
		for r.Head().Final+1 < window {
			r.Must(t, conclude(r.Head().Final+1, 0, true, nil))
		}
	}
	stageRotation(t, r)
	r.Must(t, &state.Activate{Epoch: r.Head().Next.Move(), First: r.Head().Last + 3}, deferThrough(r.Head().Last+5))
	moved := r.Head().Current.First
	for r.Head().Final <= moved+r.Head().Schedule.ReportLife() {
		if r.Head().EarlierFrom(1) == nil {
			t.Fatalf("the first epoch went %d windows after the move", r.Head().Final-moved)
		}
		r.Must(t, deferThrough(r.Head().Last+50))
		endUpTo(r.Head().Last)
	}
	if r.Head().EarlierFrom(1) != nil {
		t.Error("it outlasts a report's life")
	}
	churn(t, r, random, 1)
	r.Must(t, deferThrough(r.Head().Last+5))
	endUpTo(r.Head().Last + 1)
	if len(r.Head().Former) > 0 || r.Head().EarlierFrom(1) != nil {
		t.Errorf("with no backlog it has %v", r.Head().Former)
	}
}

// BenchmarkOpenEpochs gives the memory that each edit takes at full size while its window stays open, once that is older than
// the horizon. It times a restart, and the unfolding of a window's epoch, in order and at random.
func BenchmarkOpenEpochs(b *testing.B) {
	const edits = 1000
	for _, lines := range []int{1, 20} {
		r, random := faultsReplica(b, 2_000_000, 12_000, 21), rand.New(rand.NewPCG(1, 2))
		first := r.Head().Last + 1
		r.Must(b, deferThrough(first))
		heapAfter := func(edits int) int {
			for range edits {
				churn(b, r, random, lines)
				play(b, r, 1, nil, nil)
			}
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc) - r.Size()
		}
		before := heapAfter(3 * int(r.Head().Schedule.Horizon()))
		each := float64(heapAfter(edits)-before) / edits
		b.Run(fmt.Sprint(lines, " lines restart"), func(b *testing.B) {
			for b.Loop() {
				r.Restarted(b)
			}
		})
		for order, next := range map[string]func(i int) int{"in order": func(i int) int { return i % edits }, "at random": func(int) int { return random.IntN(edits) }} {
			b.Run(fmt.Sprint(lines, " lines ", order), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					r.Head().EpochFor(first + int64(next(i)))
				}
				b.ReportMetric(each, "held-B/edit")
			})
		}
	}
}
