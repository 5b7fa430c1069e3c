package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// drawList returns a desk's 280 lines. Some of the first six are left out, or have values that end in 1.
func drawList(random *rand.Rand) []byte {
	maybe := func(value, otherwise string, line int) string {
		if line < 6 && random.IntN(12) == 0 {
			return value
		}
		return otherwise
	}
	list := []byte("line,address,port,cable\n")
	for i := range 280 {
		if maybe("left out", "", i) == "" {
			list = fmt.Appendf(list, "line-%d,%s,%s,%s\n", i, maybe(fmt.Sprint("192.0.1.", 1+i), "", i), maybe("p1", fmt.Sprint("port-", i/topology.LinesPerPort), i), maybe("cable1", "", i))
		}
	}
	return list
}

// An overtakenDesk does something just before the first command that it is given.
type overtakenDesk struct {
	guardedDesk
	first func()
}

func (d overtakenDesk) Submit(ctx context.Context, command state.Command) ([]byte, error) {
	d.first()
	return d.guardedDesk.Submit(ctx, command)
}

// applyAsAClient sends a request, which has its position already, until it is no longer overtaken.
func (d *desk) applyAsAClient(first state.Position, request client.ChangeRequest) error {
	_, err := d.Change(state.WithPosition(d.t.Context(), first), request, state.Mark{})
	if errors.Is(err, state.ErrOvertaken) {
		_, err = d.Change(state.WithFirstTry(d.now(), first), request, state.Mark{})
	}
	return err
}

// The edit comes while the list is on its way, or once it is planned.
func TestAListEndsAsIfItHadComeBeforeANewerEditOrIsRefused(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]int{}
	for seed := range uint64(130) {
		random := rand.New(rand.NewPCG(seed, 2))
		d, inTurn := newDesk(t, 14, 7), newDesk(t, 14, 7)
		request, newer := client.ChangeRequest{}, drawEdit(random, 2, true)
		if seed%3 == 0 {
			request = enrolling(7)
		}
		request.Lines, request.AcceptRisks = drawList(random), true
		first, other := d.store.Position(), New(d.store, guardedDesk{d}, d.logger)
		edit := sync.OnceFunc(func() {
			must.Get(other.Patch(d.now(), client.InventoryEdit{Put: []client.LinePut{{Line: "line-9"}}}, state.Mark{}))
			must.Get(other.Patch(d.now(), newer, state.Mark{}))
		})
		if seed%2 == 0 {
			edit()
		}
		d.cluster = overtakenDesk{guardedDesk{d}, edit}
		err := d.applyAsAClient(first, request)
		edit()
		if outcomes[err == nil]++; err == nil {
			must.Do(inTurn.change(request))
		} else if !strings.Contains(err.Error(), "has been edited since") {
			t.Fatalf("seed %d: %v", seed, err)
		}
		must.Get(inTurn.Patch(t.Context(), newer, state.Mark{}))
		if got, want := placesAndFacts(d.store.Head()), placesAndFacts(inTurn.store.Head()); !maps.Equal(got, want) {
			t.Fatalf("seed %d gave %v:\n got %v\nwant %v", seed, err, got, want)
		}
	}
	if outcomes[true] < 30 || outcomes[false] < 30 {
		t.Errorf("%d lists were applied, and %d refused", outcomes[true], outcomes[false])
	}
}

func TestAListGoesThroughBesideAFeedOfLeasesAndStillOvertakesOlderEdits(t *testing.T) {
	t.Parallel()
	d, list := newDesk(t, 14, 7), []byte("line,address,cable\n")
	for i := range 280 {
		list = fmt.Appendf(list, "line-%d,198.51.%d.%d,c\n", i, i/200, 1+i%200)
	}
	first, other, leases := d.store.Position(), New(d.store, guardedDesk{d}, d.logger), []client.LinePut(nil)
	lease := func() {
		leases = append(leases, client.LinePut{Line: fmt.Sprint("line-", len(leases)), Address: new(fmt.Sprint("192.0.2.", 1+len(leases)))})
		must.Get(other.Patch(d.now(), client.InventoryEdit{Put: leases[len(leases)-1:]}, state.Mark{}))
	}
	lease() // Its sender had seen no more than the list's, so it counts as older.
	lease()
	heldUp := d.now()
	d.cluster = overtakenDesk{guardedDesk{d}, lease}
	must.Do(d.applyAsAClient(first, client.ChangeRequest{Lines: list}))
	if wrong := d.differing(append(leases[1:], client.LinePut{Line: "line-99", Labels: map[string]string{"cable": "c"}})); len(wrong) > 0 {
		t.Errorf("after %d leases, these lines are wrong: %v", len(leases), wrong)
	}
	if err := d.putAt(heldUp, client.LinePut{Line: "line-99", PingLimit: new(5.0)}); !errors.Is(err, state.ErrOvertaken) {
		t.Errorf("an older put of what the list left as it was gave %v", err)
	}
}

func TestARepeatIsRefusedOnceTheNewerEditsAreForgotten(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 14, 7)
	d.cluster = guardedDesk{d}
	put := func(line int, cable string) client.LinePut {
		return client.LinePut{Line: fmt.Sprint("line-", line), Labels: map[string]string{"cable": cable}}
	}
	first, refused := d.store.Position(), 0
	must.Do(d.putAt(d.now(), put(9, "any")))
	must.Do(d.putAt(d.now(), put(0, "newer")))
	for minute := 1; minute <= 20; minute++ {
		for range 6 {
			head := d.store.Head()
			d.replica.Must(t, state.NewDecide(head.Last+1, head.Current.Number, nil, nil, nil, 0), &state.AppendRecord{Window: head.Last + 1})
		}
		must.Do(d.putAt(d.now(), put(9, "any")))
		err := d.putAt(state.WithFirstTry(d.now(), first), put(0, "older"))
		if errors.Is(err, state.ErrFirstTryTooOld) && minute > 5 {
			refused++
		} else if err != nil {
			t.Fatalf("after %d minutes: %v", minute, err)
		}
		if len(d.differing([]client.LinePut{put(0, "newer")})) > 0 {
			t.Fatalf("after %d minutes, the repeat undid the newer edit", minute)
		}
	}
	_, err := d.Change(state.WithFirstTry(d.now(), first), client.ChangeRequest{Lines: drawList(rand.New(rand.NewPCG(1, 1))), AcceptRisks: true}, state.Mark{})
	if refused == 0 || !errors.Is(err, state.ErrFirstTryTooOld) {
		t.Errorf("%d repeats were refused, and a list gave %v", refused, err)
	}
}

// Windows pass quickly after an outage or a restore.
func TestAnOldListIsAppliedIfNoEditHasFollowedIt(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 14, 7)
	d.cluster = guardedDesk{d}
	first := d.store.Position()
	for range 40 {
		head := d.store.Head()
		d.replica.Must(t, state.NewDecide(head.Last+1, head.Current.Number, nil, nil, nil, 0), &state.AppendRecord{Window: head.Last + 1})
	}
	must.Do(d.applyAsAClient(first, client.ChangeRequest{Lines: []byte("line\nline-0\n"), AcceptRisks: true}))
	if left := d.store.Head().Newest().Inventory.Count(); left != 1 {
		t.Errorf("%d lines are left", left)
	}
}

// A lateDesk does something just after the first command that it is given.
type lateDesk struct {
	guardedDesk
	then func()
}

func (d lateDesk) Submit(ctx context.Context, command state.Command) ([]byte, error) {
	defer d.then()
	return d.guardedDesk.Submit(ctx, command)
}

// Both are planned on one head, and the second commits straight after the first.
func TestTwoListsAtOnceLeaveOneOfThem(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 3))
		d, alone := newDesk(t, 14, 7), newDesk(t, 14, 7)
		one, two := client.ChangeRequest{Lines: drawList(random), AcceptRisks: true}, client.ChangeRequest{Lines: drawList(random), AcceptRisks: true}
		planned, ctx, other := d.store.Head(), d.now(), New(d.store, guardedDesk{d}, d.logger)
		again := ctx
		if seed%2 == 0 { // A repeat goes in steps.
			again = state.WithFirstTry(ctx, d.store.Position())
		}
		var second error
		var plan client.ChangePlan
		apply := sync.OnceFunc(func() { plan, second = other.attempt(again, planned, two, state.Mark{}) })
		d.cluster = lateDesk{guardedDesk{d}, apply}
		must.Get(d.Change(ctx, one, state.Mark{}))
		apply()
		last := one
		if _, refused := errors.AsType[state.Refusal](second); second != nil && !refused {
			t.Fatalf("seed %d: %v", seed, second)
		} else if second == nil && plan.Steps > 0 {
			last = two
		}
		must.Do(alone.change(last))
		if got, want := placesAndFacts(d.store.Head()), placesAndFacts(alone.store.Head()); !maps.Equal(got, want) {
			t.Fatalf("seed %d gave %v:\n got %v\nwant %v", seed, second, got, want)
		}
	}
}

// The list changes one part of line-0, or retires it, and an edit has just set one.
func TestAListIsRefusedOnlyForThePartThatANewerEditHasSet(t *testing.T) {
	t.Parallel()
	edits := map[string]client.LinePut{
		"cable": {Labels: map[string]string{"cable": "x"}}, "duct": {Labels: map[string]string{"duct": "x"}},
		"node": {Node: new("x")}, "port": {Port: new("x")}, "ping_limit": {PingLimit: new(7.0)},
	}
	columns := []string{"cable", "duct", "node", "port", "ping_limit"}
	list := func(changed string) client.ChangeRequest {
		text := "line," + strings.Join(columns, ",") + "\n"
		cells := map[string]string{"cable": "x", "duct": "x", "node": "x", "port": "x", "ping_limit": "7", changed: "9"}
		if changed != "retired" {
			text += "line-0"
			for _, column := range columns {
				text += "," + cells[column]
			}
			text += "\n"
		}
		return client.ChangeRequest{Lines: []byte(text + "line-1,x,x,x,x,7\n"), AcceptRisks: true}
	}
	for _, changed := range append(columns, "retired") {
		for stated, put := range edits {
			d := newDesk(t, 14, 7)
			must.Do(d.change(list("")))
			d.cluster, put.Line = guardedDesk{d}, "line-0"
			first := d.store.Position()
			must.Get(d.Patch(d.now(), client.InventoryEdit{KnownOnly: true, Put: []client.LinePut{put}}, state.Mark{}))
			if err := d.applyAsAClient(first, list(changed)); (err != nil) != (changed == stated) {
				t.Errorf("after an edit of %s, a list that changes %s gave %v", stated, changed, err)
			}
		}
	}
}

// Before each of the list's commands, the feed names a line that the list rewires, one that it retires and one that it adds.
func TestAListOfOtherLinesGoesThroughBesideAFeedThatNamesThem(t *testing.T) {
	t.Parallel()
	for _, undoes := range []bool{false, true} {
		d := newDesk(t, 14, 7)
		first, other, leases := d.store.Position(), New(d.store, guardedDesk{d}, d.logger), 0
		var lease client.LinePut
		feed := func() {
			leases++
			lease = client.LinePut{Line: "line-0", Node: new("node-0"), Address: new(fmt.Sprint("192.0.2.", leases))}
			if undoes && leases == 2 { // The repeat has just been planned.
				lease.Port = new("port-0")
			}
			puts := []client.LinePut{lease}
			if !d.store.Head().HoldsLines() { // Or it would wait for the list.
				puts = append(puts, client.LinePut{Line: "line-1", PingLimit: new(5.0)}, client.LinePut{Line: "new", PingLimit: new(5.0)})
			}
			must.Get(other.Patch(d.now(), client.InventoryEdit{KnownOnly: true, Put: puts}, state.Mark{}))
		}
		d.cluster = overtakenDesk{guardedDesk{d}, feed}
		list := []byte("line,port\nline-0,p9\nnew,p9\n")
		for i := 2; i < 280; i++ {
			list = fmt.Appendf(list, "line-%d,port-%d\n", i, i/topology.LinesPerPort)
		}
		err := d.applyAsAClient(first, client.ChangeRequest{Lines: list, AcceptRisks: true})
		if undoes != (err != nil) || errors.Is(err, state.ErrOvertaken) {
			t.Fatalf("a list that undoes an edit (%v) gave %v", undoes, err)
		}
		lines := d.store.Head().Newest().Inventory
		if rewired := lines.Place(0).Port == "p9"; rewired == undoes || lines.Active(1) != undoes || len(d.differing([]client.LinePut{{Line: "line-0", Address: lease.Address}})) > 0 {
			t.Errorf("after %v, the lines are %v", err, placesAndFacts(d.store.Head()))
		}
	}
}

func TestKnownIssueAListUndoesTheFirstAddressAfterItWasSent(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 14, 7)
	d.cluster = guardedDesk{d}
	first, lease := d.store.Position(), client.LinePut{Line: "line-0", Address: new("192.0.2.2")}
	must.Do(d.putAt(d.now(), lease))
	must.Do(d.applyAsAClient(first, client.ChangeRequest{Lines: []byte("line,address\nline-0,192.0.2.1\n"), AcceptRisks: true}))
	wrong := d.differing([]client.LinePut{lease})
	knownbug.Shows(t, len(wrong) > 0, "the lines that lost their newer addresses are %v", wrong)
}
