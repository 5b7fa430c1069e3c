package ingest

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAMergersExcerptTellsCollectorsWhatItsVoterWould(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	e, excerpt, teller := newEditor(t, 400), state.NewExcerpt(), state.NewTeller(nil)
	voter, wanted := New(Config{Head: func() *state.Head { return e.Head() }}), slices.Repeat([]bool{true}, 10)
	var held [10]*wire.Assignment
	amended := 0
	for step := range 300 {
		switch head := e.Head(); {
		case step%50 == 5:
			draft := placement.NewDraft(head.Newest().Epoch, head.Staged())
			must.Do(draft.Rotate(placement.Key{byte(step)}, 0))
			e.Must(t, must.Get(state.NewChangeEpoch(head, state.Plan{Staged: must.Get(draft.Step(placement.Constraints{}))})))
		case step%50 == 20:
			e.Must(t, &state.Activate{Epoch: head.Next.Move(), First: head.Last + 3})
		case step%7 == 0:
			e.edit(e.random.IntN(6), e.random.IntN(2), 1+e.random.IntN(4))
		case step%4 == 0:
			e.passWindow()
		default:
			lines := head.Newest().Inventory.ActiveIDs()
			e.Must(t, statetest.Readdress(lines[e.random.IntN(len(lines))], fmt.Sprint("192.0.2.", 1+e.random.IntN(20))))
		}
		if e.random.IntN(4) == 0 { // One piece of news covers several commits.
			continue
		}
		if e.random.IntN(20) == 0 { // The merger turns to another voter.
			var epochs []uint64
			for active := range excerpt.Head().Epochs {
				epochs = append(epochs, active.Number)
			}
			e.Replica, teller = e.Restarted(t), state.NewTeller(epochs)
		}
		var sent bytes.Buffer
		var news state.News
		must.Do(gob.NewEncoder(&sent).Encode(teller.Tell(e.Head(), wanted, time.Unix(int64(step), 0))))
		must.Do(gob.NewDecoder(&sent).Decode(&news))
		must.Do(excerpt.Take(&news))
		compareEpochs(t, excerpt.Head(), e.Head(), voter)

		for id := range uint32(len(held)) {
			own, voters, want := caller{id: id, head: excerpt.Head()}, caller{id: id, head: e.Head()}, e.whole(id)
			if !bytes.Equal(notice(own.head, id), notice(voters.head, id)) || !bytes.Equal(own.seatFrames(), voters.seatFrames()) {
				t.Fatalf("step %d: collector %d is told of other faults or seats", step, id)
			}
			must.Get(voter.Assignment(own.query(nil)))
			if from, now := held[id], own.head.RevisionsOf(id); from != nil && now.Facts > from.Revision {
				facts := own.factsBetween(max(from.Revision, now.Duty), now.Latest())
				if got := from.Amended(facts); got != nil {
					if amended++; !slices.EqualFunc(got.Duties(), want.Duties(), sameAddresses) {
						t.Fatalf("step %d left collector %d with other facts", step, id)
					}
				}
			}
			held[id] = want
		}
	}
	if amended < 300 {
		t.Errorf("only %d changes of facts needed no fetch", amended)
	}
}

// sameAddresses takes no list for one of empty addresses.
func sameAddresses(a, b *wire.Duty) bool {
	return strings.TrimRight(strings.Join(a.Addresses, ","), ",") == strings.TrimRight(strings.Join(b.Addresses, ","), ",")
}

func compareEpochs(t *testing.T, excerpt, whole *state.Head, voter Voter) {
	t.Helper()
	same := slices.EqualFunc(slices.Collect(excerpt.Epochs), slices.Collect(whole.Epochs), func(a, b *state.ActiveEpoch) bool {
		return a.Inventory == nil && fmt.Sprint(a.Number, a.First, a.Edit, a.Rule) == fmt.Sprint(b.Number, b.First, b.Edit, b.Rule) &&
			slices.EqualFunc(a.Committees, b.Committees, func(c, d placement.Committee) bool {
				return c.Revision == d.Revision && slices.Equal(c.Lines, d.Lines) && slices.Equal(c.Members, d.Members) && reflect.DeepEqual(c.Edits, d.Edits)
			})
	})
	if !same || excerpt.Decided() != whole.Decided() || excerpt.Final != whole.Final {
		t.Fatalf("the excerpt differs after window %d", whole.Last)
	}
	names := must.Get(newGlossary(excerpt.Current.Committees[0], voter))
	for _, line := range whole.Current.Committees[0].Lines {
		if found, _ := names.Lookup(whole.Current.Inventory.Name(line)); found != line || names.Name(line) != whole.Current.Inventory.Name(line) {
			t.Fatalf("the glossary takes line %d for %d", line, found)
		}
	}
}

func TestAVoterRefusesAMergerThatHasAnotherDuty(t *testing.T) {
	t.Parallel()
	e := newEditor(t, 40)
	voter, query := New(Config{Head: e.Head}), caller{head: e.Head()}.query(nil)
	e.Must(t, &state.Accept{Lines: []uint32{1}})
	if _, err := voter.Assignment(query); err == nil {
		t.Error("it gave an assignment of another revision")
	}
}

// Regions leave thousands of a large fleet without a seat. On one committee's owners, they would use up the open files.
func TestSparesAreSpreadOverTheAggregators(t *testing.T) {
	t.Parallel()
	epoch := must.Get(placement.Synthetic(100, 41, 21, placement.Key{}))
	head, firsts := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, window).Head(), map[string]bool{}
	var frames assignments
	for id := range uint32(len(epoch.Collectors)) {
		if _, _, seated := epoch.Seat(id); !seated {
			firsts[must.Get(wire.DecodeAssignment(must.Get(frames.frame(caller{id: id, head: head}))[wire.HeaderSize:])).Aggregators[0]] = true
		}
	}
	if len(firsts) < 3 {
		t.Errorf("20 spares go first to %v", firsts)
	}
}
