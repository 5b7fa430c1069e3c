package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const editedLines = 320

// anyEdits has few addresses to choose from, so that lines contest and share them.
func anyEdits(random *rand.Rand, count int) []byte {
	var edits []facts.Edit
	for _, line := range slices.Sorted(slices.Values(random.Perm(editedLines)[:count])) {
		edit := facts.Edit{Line: uint32(line)}
		if address := fmt.Sprint("2001:db8::", 1+random.IntN(editedLines)); random.IntN(4) > 0 {
			edit.Address = new(must.Get(facts.ParseAddress([]string{address, address, "[" + address + "]:80", ""}[random.IntN(4)])))
		}
		if random.IntN(3) == 0 {
			edit.Labels = []facts.Label{{Name: []string{"tier", "cable"}[random.IntN(2)], Value: []string{"", "a", "b"}[random.IntN(3)]}}
		}
		edits = append(edits, edit)
	}
	return facts.EncodeEdits(edits)
}

func sameFacts(t *testing.T, when string, got, want *statetest.Replica) {
	t.Helper()
	describe := func(r *statetest.Replica, line uint32) string {
		known := r.Head().Facts
		owner, _ := known.TakenBy(line)
		return fmt.Sprint(known.Of(line), known.Target(line), owner)
	}
	for line := range uint32(editedLines) {
		if got, want := describe(got, line), describe(want, line); got != want {
			t.Fatalf("%s, line %d has %s, want %s", when, line, got, want)
		}
	}
}

// A prober knows only what it is told has changed, as a collector does.
type prober struct {
	revision uint64
	targets  [editedLines]facts.Target
}

func (p *prober) follow(t *testing.T, head *state.Head) {
	t.Helper()
	var revision uint64
	for committee := range head.Current.Committees {
		revision = max(revision, head.CommitteeRevisions(committee).Facts)
	}
	if revision != p.revision {
		for _, line := range head.Facts.RetargetedSince(p.revision, head.Current.Inventory.ActiveIDs()) {
			p.targets[line] = head.Facts.Target(line)
		}
		p.revision = revision
	}
	for line, target := range p.targets {
		if want := head.Facts.Target(uint32(line)); target != want {
			t.Fatalf("a collector has %+v for line %d, want %+v", target, line, want)
		}
	}
}

func TestALargeEditIsAllOrNothingAndGoesBeforeTheEditsThatOvertakeIt(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 7))
		r, without, told := newChain(t, editedLines), newChain(t, editedLines), new(prober)
		for _, each := range []*statetest.Replica{r, without} {
			each.Must(t, new(state.MarkSharing))
		}
		for id := range uint64(4) {
			large, with := anyEdits(random, 50+random.IntN(editedLines-50)), without.Restarted(t)
			with.Must(t, &state.Amend{Edits: large})
			r.Must(t, &state.BeginEdit{ID: id, Latest: r.Head().Newest().Number})
			parts := slices.Collect(facts.Batch{facts.EditsIn(large)}.Drain(facts.Cost{Rows: 1 + random.IntN(100), Bytes: 1 << 20, Pages: 3}))
			parts = append(parts, make([]facts.Edits, facts.SettlementSteps(editedLines)+random.IntN(3))...)
			for step, part := range parts {
				for range random.IntN(3) {
					small := anyEdits(random, 1+random.IntN(6))
					for _, each := range []*statetest.Replica{r, with, without} {
						each.Must(t, &state.Amend{Edits: small})
					}
				}
				for range 1 + random.IntN(2) { // A step may be repeated after an election.
					r.Must(t, &state.StepEdit{ID: id, Step: step, Edits: part.Bytes()})
				}
				switch random.IntN(8) {
				case 0:
					r = r.Restarted(t)
				case 1:
					r = r.WithHeldKeys(t)
				}
				sameFacts(t, "while it is built", r, without)
				told.follow(t, r.Head())
			}
			mustRefuse(t, r, &state.SwapEdit{ID: id, Steps: len(parts) + 1}, &state.BeginEdit{ID: 9, Latest: r.Head().Newest().Number})
			if random.IntN(4) == 0 {
				r.Must(t, &state.DropEdit{ID: id})
			} else {
				r.Must(t, &state.SwapEdit{ID: id, Steps: len(parts)})
				without = with
			}
			sameFacts(t, "at its end", r, without)
			sameFacts(t, "after a restart", r.Restarted(t), without)
			told.follow(t, r.Head())
		}
	}
}

func TestALargeEditThatIsLeftHalfBuiltIsDroppedWhole(t *testing.T) {
	for name, leave := range map[string]func(*statetest.Replica){
		"its sender has gone": func(r *statetest.Replica) {
			for range 4 {
				leaveOpen(t, r)
			}
		},
		"a restore": func(r *statetest.Replica) { r.Must(t, new(state.Restore), new(state.Resume)) },
	} {
		r, without, random := newChain(t, editedLines), newChain(t, editedLines), rand.New(rand.NewPCG(1, 2))
		small := &state.Amend{Edits: anyEdits(random, 3)}
		r.Must(t, &state.BeginEdit{ID: 1, Latest: r.Head().Newest().Number}, &state.StepEdit{ID: 1, Edits: anyEdits(random, editedLines)}, small)
		without.Must(t, new(state.MarkSharing), small)
		leave(r)
		leave(without)
		mustRefuse(t, r, &state.StepEdit{ID: 1, Step: 1})
		if sameFacts(t, name, r.Restarted(t), without); r.Size() > without.Size()+16 {
			t.Errorf("%s: it has left %d bytes", name, r.Size()-without.Size())
		}
	}
}
