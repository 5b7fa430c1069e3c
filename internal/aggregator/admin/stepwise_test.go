package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// stepLines need two steps with edits.
const stepLines = state.StepRows + 100

// A meddler guards commands as an aggregator does. After each step of a large edit it does something, whose error hides the step's outcome.
type meddler struct {
	guardedDesk
	meddle func(step int) error
}

func (m meddler) Submit(ctx context.Context, command state.Command) ([]byte, error) {
	result, err := m.guardedDesk.Submit(ctx, command)
	if step, is := command.(*state.StepEdit); is && err == nil {
		err = m.meddle(step.Step)
	}
	return result, err
}

func meddledDesk(t *testing.T, meddle func(d *desk, step int) error) *desk {
	d := &desk{t: t, replica: statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(stepLines, 21, 3, placement.Key{})), 1000)}
	d.Planner = New(d.replica.Store, meddler{guardedDesk{d}, func(step int) error { return meddle(d, step) }}, slog.New(slog.DiscardHandler))
	return d
}

func TestALargePutOutlastsElectionsAndLosesNoEditThatOvertakesIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		large, tried := readdressed(rand.New(rand.NewPCG(1, 2)).Perm(stepLines), 2), map[int]bool{}
		var later []client.LinePut
		d := meddledDesk(t, func(d *desk, step int) error {
			if tried[step] {
				return nil
			}
			if len(d.differing(large[100:101])) == 0 {
				t.Errorf("a part of the edit shows at step %d", step)
			}
			// The second asks for the line as it is, and must win all the same.
			later = append(later, client.LinePut{Line: large[2*step].Line, Address: new(fmt.Sprint("192.0.2.", 1+step))}, client.LinePut{Line: large[2*step+1].Line, Address: new("")})
			must.Do(d.putAt(d.now(), later[2*step]))
			must.Do(d.putAt(d.now(), later[2*step+1]))
			tried[step] = true
			return errors.New("the leader is lost")
		})
		first, early := d.store.Position(), client.LinePut{Line: large[99].Line, Address: new("192.0.2.99")}
		must.Do(d.putAt(d.now(), client.LinePut{Line: "line-0"}))
		ctx := state.WithFirstTry(d.now(), first)
		must.Do(d.putAt(d.now(), early))
		must.Do(d.putAt(ctx, large...))
		large[99] = early
		if copy(large, later); len(later) < 10 || len(d.differing(large)) > 0 {
			t.Errorf("after %d later puts, these lines are wrong: %v", len(later), d.differing(large))
		}
	})
}

func TestALargePutThatIsRefusedChangesNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	rows := readdressed(rand.New(rand.NewPCG(1, 2)).Perm(stepLines), 1)
	spoilt := make([]client.LinePut, len(rows))
	for i, row := range rows {
		spoilt[i] = client.LinePut{Line: row.Line, Address: rows[i/2].Address}
	}
	for why, c := range map[string]struct {
		rows   []client.LinePut
		meddle func(*desk, int) error
	}{
		"an address that another of them has": {spoilt, func(*desk, int) error { return nil }},
		"a newer change has overtaken it": {rows, func(d *desk, _ int) error {
			_, err := d.cluster.Submit(d.now(), &state.Touch{Topic: new(state.Stage).Kind()}) // As a file with every line would.
			return err
		}},
	} {
		d := meddledDesk(t, c.meddle)
		err := d.putAt(d.now(), c.rows...)
		if head := d.store.Head(); !strings.Contains(fmt.Sprint(err), why) || !head.Facts.Empty() || head.LargeEdit != nil {
			t.Errorf("want %q, got %v", why, err)
		}
	}
}

func TestAFileThatChangesOnlyFactsIsBuiltInStepsToo(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	rows, file, steps := readdressed(rand.New(rand.NewPCG(1, 2)).Perm(stepLines), 1), []byte("line,address\n"), 0
	for _, row := range rows {
		file = fmt.Appendf(file, "%s,%s\n", row.Line, *row.Address)
	}
	d := meddledDesk(t, func(d *desk, step int) error {
		steps++
		rows[step].Address = new(fmt.Sprint("192.0.2.", 1+step))
		return d.putAt(d.now(), rows[step])
	})
	must.Get(d.Change(d.now(), client.ChangeRequest{Lines: file}, state.Mark{}))
	if wrong := d.differing(rows); steps < 2 || len(wrong) > 0 {
		t.Errorf("after %d steps, these lines are wrong: %v", steps, wrong)
	}
}

func TestARepeatOfAHeldUpEditUndoesNoNewerLargePut(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	large := readdressed(rand.New(rand.NewPCG(1, 2)).Perm(stepLines), 1)
	var meanwhile state.Position
	d := meddledDesk(t, func(d *desk, _ int) error {
		meanwhile = d.store.Position()
		return nil
	})
	before := d.store.Position()
	must.Do(d.putAt(d.now(), large[0])) // So the large put asks for that line as it is.
	rows := slices.Clone(large)
	for i := range 100_000 { // Its keys need several pieces.
		rows = append(rows, client.LinePut{Line: fmt.Sprint("unknown-", i)})
	}
	between := d.store.Position()
	must.Do(d.putAt(d.now(), client.LinePut{Line: "line-0"}))
	must.Get(d.Patch(d.now(), client.InventoryEdit{Put: rows, KnownOnly: true}, state.Mark{}))

	for i, first := range []state.Position{between, before, meanwhile} {
		small := client.LinePut{Line: large[i].Line, Address: new(fmt.Sprint("192.0.2.", 1+i))}
		must.Do(d.putAt(state.WithFirstTry(d.now(), first), small))
		if first == meanwhile { // It was sent after the large put, and wins.
			large[i] = small
		}
	}
	if wrong := d.differing(large); len(wrong) > 0 {
		t.Errorf("these lines are wrong: %v", wrong)
	}
}

// comeAndGo retires, adds and rewires lines at each step of a large put, and brings one back with a put like returning.
// It describes the lines that end otherwise than if all that had followed the large put.
func comeAndGo(t *testing.T, returning client.LinePut) (wrong []string) {
	old := readdressed(rand.New(rand.NewPCG(3, 4)).Perm(stepLines), 1)
	large := readdressed(rand.New(rand.NewPCG(1, 2)).Perm(stepLines), 2)
	for i := range large {
		old[i].Labels, large[i].Labels = map[string]string{"cable": "old"}, map[string]string{"cable": "new"}
		large[i].PingLimit = new(5.0)
	}
	var later []client.InventoryEdit
	armed := false
	d := meddledDesk(t, func(d *desk, step int) error {
		if !armed {
			return nil
		}
		gone, back, added := large[4*step], large[4*step+2], fmt.Sprint("added-", step)
		returning.Line = back.Line
		for _, edit := range []client.InventoryEdit{
			{Retire: []string{gone.Line, back.Line}},
			{Put: []client.LinePut{{Line: added, Address: gone.Address}, {Line: large[1000+step].Line, Port: new("elsewhere")}}},
			{Put: []client.LinePut{returning}},
		} {
			later = append(later, edit)
			must.Get(d.Patch(d.now(), edit, state.Mark{}))
		}
		return nil
	})
	inTurn := meddledDesk(t, func(*desk, int) error { return nil })
	for _, each := range []*desk{d, inTurn} {
		must.Do(each.putAt(each.now(), old...))
		armed = true
		must.Do(each.putAt(each.now(), large...))
	}
	for _, edit := range later {
		must.Get(inTurn.Patch(inTurn.now(), edit, state.Mark{}))
	}
	describe := func(head *state.Head, line uint32) string {
		owner, _ := head.Facts.TakenBy(line)
		return fmt.Sprintf("%s %+v %+v %d", head.Newest().Inventory.Name(line), head.Facts.Of(line), head.Facts.Target(line), owner)
	}
	for _, head := range []*state.Head{d.store.Head(), d.replica.Restarted(t).Head()} {
		for _, line := range inTurn.store.Head().Newest().Inventory.ActiveIDs() {
			if got, want := describe(head, line), describe(inTurn.store.Head(), line); got != want {
				wrong = append(wrong, fmt.Sprintf("got %s, want %s", got, want))
			}
		}
	}
	return wrong
}

func TestLinesThatComeAndGoDuringALargePutEndAsIfTheyHadFollowedIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, wrong := range comeAndGo(t, client.LinePut{PingLimit: new(2.0), Labels: map[string]string{"cable": "own"}}) {
		t.Error(wrong)
	}
}

func TestALineRetiredAndPutBackDuringALargePutHasItsLabels(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, wrong := range comeAndGo(t, client.LinePut{}) {
		t.Error(wrong)
	}
}

func TestARepeatOfALargePutOfLabelsLeavesOutJustThoseThatNewerEditsHaveSet(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	large := readdressed(rand.New(rand.NewPCG(1, 2)).Perm(stepLines), 1)
	for i := range large {
		large[i].Labels = map[string]string{"cable": "large", "duct": "large"}
	}
	d := meddledDesk(t, func(*desk, int) error { return nil })
	first := d.store.Position()
	must.Do(d.putAt(d.now(), client.LinePut{Line: "line-0"}))
	relabel := func(i int) {
		must.Do(d.putAt(d.now(), client.LinePut{Line: large[i].Line, Labels: map[string]string{"cable": "small"}}))
	}
	relabel(1)
	repeat := state.WithFirstTry(d.now(), first)
	relabel(2) // The repeat has not seen this one.
	must.Do(d.putAt(repeat, large...))
	head := d.store.Head()
	for i, cable := range []string{"large", "small", "small"} {
		line, _ := head.Newest().Inventory.Lookup(large[i].Line)
		if head.Facts.Differs(line, facts.Patch{Labels: []facts.Label{{Name: "cable", Value: cable}, {Name: "duct", Value: "large"}}}) {
			t.Errorf("put %d: want the cable %q, got %+v", i, cable, head.Facts.Of(line))
		}
	}
}

// largeEditOfLines renames the ports of most lines, gives them all addresses, retires some, brings some back and adds many.
func largeEditOfLines() (setUp, large client.InventoryEdit) {
	large.AcceptRisks, setUp.AcceptRisks = true, true
	for i, row := range readdressed(rand.New(rand.NewPCG(1, 2)).Perm(stepLines+20_000), 2) {
		var number int
		must.Get(fmt.Sscanf(row.Line, "line-%d", &number))
		row.Port, row.Labels = new(fmt.Sprint("port-", i/32)), map[string]string{"cable": fmt.Sprint(i % 7)}
		switch {
		case number < 5000:
			setUp.Retire = append(setUp.Retire, row.Line)
		case number < 6000:
			large.Retire = append(large.Retire, row.Line)
			continue
		}
		large.Put = append(large.Put, row)
	}
	return setUp, large
}

func describeLines(head *state.Head) map[string]string {
	lines, all := head.Newest().Inventory, map[string]string{}
	for _, line := range lines.ActiveIDs() {
		_, _, watched := head.Newest().Position(line)
		all[lines.Name(line)] = fmt.Sprint(lines.Place(line), head.Facts.Of(line), head.Facts.Target(line), watched)
	}
	return all
}

// A followedDesk has a second replica. It sends twice each command whose repeat must be harmless, and then does something.
type followedDesk struct {
	*desk
	follower **statetest.Replica
	after    func(state.Command)
}

func (d followedDesk) Submit(ctx context.Context, command state.Command) (result []byte, err error) {
	times := 1
	switch command.(type) {
	case *state.StepEdit, *state.ClaimEdit, *state.IssueLines, *state.Piece:
		times = 2
	}
	for guarded := must.Get(state.Guard(ctx, command)); times > 0; times-- {
		result, err = d.replica.Commit(guarded)
		if _, same := (*d.follower).Commit(guarded); !errors.Is(same, err) {
			d.t.Errorf("a %T gives %v, and on the follower %v", command, err, same)
		}
	}
	d.after(command)
	return result, err
}

func TestALargeEditOfLinesIsAllOrNothingAndLosesNoEditThatOvertakesIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	setUp, large := largeEditOfLines()
	d, inTurn := meddledDesk(t, func(*desk, int) error { return nil }), meddledDesk(t, func(*desk, int) error { return nil })
	for _, each := range []*desk{d, inTurn} {
		must.Get(each.Patch(each.now(), setUp, state.Mark{}))
		each.replica.Must(t, new(state.MarkSharing)) // As a leader would.
	}
	// The follower restarts at any step, and must end as the sender's own replica does.
	follower, before := d.replica.Restarted(t), d.store.Head().Newest().Inventory
	small := New(d.store, followedDesk{d, &follower, func(state.Command) {}}, d.logger)
	var later []client.LinePut
	kinds := map[state.Kind]int{}
	d.cluster = followedDesk{d, &follower, func(command state.Command) {
		if kinds[command.Kind()]++; kinds[command.Kind()] == 1 {
			follower = follower.Restarted(t)
		}
		if d.store.Head().LargeEdit == nil {
			return
		}
		if d.store.Head().Newest().Inventory != before || len(d.store.Head().Facts.LabelNames()) > 0 {
			t.Errorf("a part of the edit shows after a %T", command)
		}
		later = append(later, client.LinePut{Line: fmt.Sprint("line-", 7000+len(later)), Address: new(fmt.Sprint("192.0.2.", 1+len(later)))})
		must.Get(small.Patch(d.now(), client.InventoryEdit{Put: later[len(later)-1:]}, state.Mark{}))
	}}
	result := must.Get(d.Patch(d.now(), large, state.Mark{}))
	if kinds[new(state.Rehearse).Kind()] < 2 || kinds[new(state.IssueLines).Kind()] < 2 || result.Added.Count != 25_000 || result.FirstWindow == 0 {
		t.Errorf("it took the commands %v, and gave %+v", kinds, result)
	}
	// The same, as edits that each take one command. Lines on one IP address must get it from the same edit.
	parts := map[string][]client.LinePut{}
	for _, row := range large.Put {
		network := strings.Join(strings.Split(*row.Address, ".")[:3], ".")
		parts[network[:len(network)-1]] = append(parts[network[:len(network)-1]], row)
	}
	for _, rows := range parts {
		must.Get(inTurn.Patch(inTurn.now(), client.InventoryEdit{Put: rows, AcceptRisks: true}, state.Mark{}))
	}
	must.Get(inTurn.Patch(inTurn.now(), client.InventoryEdit{Put: later, Retire: large.Retire, AcceptRisks: true}, state.Mark{}))
	want := describeLines(inTurn.store.Head())
	for name, head := range map[string]*state.Head{"the sender": d.store.Head(), "a follower": follower.Head(), "a restart": follower.Restarted(t).Head()} {
		got := describeLines(head)
		var wrong []string
		for line := range want {
			if got[line] != want[line] {
				wrong = append(wrong, fmt.Sprintf("%s is %s, want %s", line, got[line], want[line]))
			}
		}
		if len(got) != len(want) || len(wrong) > 0 {
			t.Errorf("%s has %d lines of %d, and %d are wrong: %q", name, len(got), len(want), len(wrong), wrong[:min(3, len(wrong))])
		}
	}
}

func TestEditsThatALargeEditHoldsWaitForItAndAreThenPlannedAgain(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, large := largeEditOfLines()
		outcomes := make(chan error, 2)
		held := []client.InventoryEdit{{Put: []client.LinePut{{Line: "brand-new"}}}, {Put: []client.LinePut{{Line: large.Retire[0], Address: new("192.0.2.1")}}}}
		d := meddledDesk(t, func(d *desk, step int) error {
			for i := 0; step == 0 && i < len(held); i++ {
				small, ctx := New(d.store, guardedDesk{d}, d.logger), d.now()
				go func() {
					_, err := small.Patch(ctx, held[i], state.Mark{})
					outcomes <- err
				}()
			}
			if synctest.Wait(); len(outcomes) > 0 {
				t.Errorf("at step %d an edit has ended with %v", step, <-outcomes)
			}
			return nil
		})
		must.Get(d.Patch(d.now(), large, state.Mark{}))
		for range held {
			if err := <-outcomes; !errors.Is(err, state.ErrOvertaken) {
				t.Errorf("got %v, for which no client sends its edit again", err)
			}
		}
		for _, edit := range held {
			if result := must.Get(d.Patch(d.now(), edit, state.Mark{})); result.Added.Count != 1 {
				t.Errorf("the repeat gave %+v", result)
			}
		}
	})
}

func TestAnEditThatIsHeldForLongIsSentBackBeforeItsSenderGivesUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := &desk{t: t, replica: statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(100, 21, 3, placement.Key{})), 1000)}
		d.Planner = New(d.replica.Store, guardedDesk{d}, slog.New(slog.DiscardHandler))
		must.Get(d.cluster.Submit(d.now(), &state.BeginEdit{ID: 1, Retiring: lineset.AppendPacked(nil, []uint32{7})})) // Its sender then crashes.
		held := []client.InventoryEdit{{Put: []client.LinePut{{Line: "new"}}}, {Put: []client.LinePut{{Line: "line-7", Address: new("192.0.2.1")}}}}
		for _, edit := range held {
			ctx, cancel := context.WithTimeout(d.now(), 5*time.Second) // The least patience of a client.
			if _, err := d.Patch(ctx, edit, state.Mark{}); !errors.Is(err, state.ErrOvertaken) || !strings.Contains(err.Error(), "large edit") {
				t.Errorf("a put of %s got %v, for which no client sends it again", edit.Put[0].Line, err)
			}
			cancel()
		}
		must.Get(d.cluster.Submit(d.now(), &state.DropEdit{ID: 1}))
		for _, edit := range held {
			if result := must.Get(d.Patch(d.now(), edit, state.Mark{})); result.Added.Count+result.Changed.Count != 1 {
				t.Errorf("the repeat gave %+v", result)
			}
		}
	})
}

// The first try is overtaken, since the line is retired while it is being planned.
func TestARepeatOfALargePutReachesALineThatWasRetiredAndPutBack(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	large := readdressed(rand.New(rand.NewPCG(1, 2)).Perm(stepLines), 1)
	for i := range large {
		large[i].PingLimit = new(5.0)
	}
	d := meddledDesk(t, func(*desk, int) error { return nil })
	first := d.store.Position()
	must.Do(d.putAt(d.now(), client.LinePut{Line: "line-0"}))
	must.Get(d.Patch(d.now(), client.InventoryEdit{Retire: []string{large[7].Line}}, state.Mark{}))
	must.Do(d.putAt(d.now(), client.LinePut{Line: large[7].Line}))
	must.Do(d.putAt(state.WithFirstTry(d.now(), first), large...))
	if wrong := d.differing(large); len(wrong) > 0 {
		t.Errorf("these lines are wrong: %v", wrong)
	}
}
