package admin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// desk is a planner on one replica, whose collectors are always ready.
type desk struct {
	*Planner
	replica *statetest.Replica
	t       *testing.T
	// ownPrograms says that the collectors run tests of their own. Otherwise they are of a build that hands nothing over.
	ownPrograms bool
}

func newDesk(t *testing.T, collectors, perLine int) *desk {
	epoch := must.Get(placement.Synthetic(280, collectors, perLine, placement.Key{}))
	d := &desk{t: t, replica: statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, 1000)}
	d.Planner = New(d.replica.Store, d, slog.New(slog.DiscardHandler))
	return d
}

func (d *desk) Submit(_ context.Context, command state.Command) ([]byte, error) {
	return d.replica.Commit(command)
}

func (d *desk) Now() time.Time { return d.store.Head().Schedule.End(d.store.Head().Last) }

func (d *desk) Readiness(context.Context, uint64) (all []Readiness) {
	for id := range latest(d.store.Head()).Collectors {
		all = append(all, Readiness{Collector: uint32(id), Rehearses: !d.ownPrograms, Findings: wire.AppendFindings(nil, new(fdr.Report))})
	}
	return all
}

func (d *desk) change(request client.ChangeRequest) error {
	_, err := d.Change(d.t.Context(), request, state.Mark{})
	return err
}

// pass decides windows in which a bare majority reports one line, and lets the planner act after each.
func (d *desk) pass(windows int, faulty uint32) {
	for range windows {
		head := d.store.Head()
		window := head.Last + 1
		d.replica.Must(d.t, state.NewDecide(window, head.Current.Number, []wire.Alert{{Line: faulty, E: wire.StrengthOf(head.Current.Merger.Clear().Float())}}, nil, nil, 0),
			&state.AppendRecord{Window: window, NowMS: head.Schedule.Close(window).UnixMilli()})
		synctest.Wait()
	}
}

// lead carries changes through until the returned function is called.
func (d *desk) lead() (stop func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	go func() {
		if err := d.Run(ctx); ctx.Err() == nil {
			d.t.Error(err)
		}
	}()
	synctest.Wait()
	return func() { cancel(); synctest.Wait() }
}

func (d *desk) restore() {
	d.replica.Must(d.t, &state.Restore{}, &state.Resume{Through: d.store.Head().Last + 1000})
}

func enrolling(count int) (request client.ChangeRequest) {
	for i := range count {
		request.Enrol = append(request.Enrol, client.Enrolment{Name: fmt.Sprint("new-", i)})
	}
	return request
}

func TestAnEnrolmentCanBeCancelled(t *testing.T) {
	d := newDesk(t, 14, 7)
	must.Do(d.change(enrolling(14)))
	if err := d.change(client.ChangeRequest{Cancel: true}); err != nil {
		t.Fatal(err)
	}
	if head := d.store.Head(); !placement.Compare(head.Current.Epoch, head.Next.Epoch).Empty() {
		t.Error("the enrolment is still staged")
	}
}

func TestARevokedNameIsNotEnrolledAgainAfterACancel(t *testing.T) {
	d := newDesk(t, 14, 7)
	request := client.ChangeRequest{Enrol: []client.Enrolment{{Name: "stolen"}}}
	must.Do(d.change(request))
	d.replica.Must(t, &state.Revoke{Role: principal.Collector, Name: "stolen"})
	must.Do(d.change(client.ChangeRequest{Cancel: true}))
	if err := d.change(request); !strings.Contains(fmt.Sprint(err), "revoked") {
		t.Errorf("got %v", err)
	}
}

func TestACancelDoesNotEndAnEvacuationsQuarantine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t, 21, 7)
		before := d.store.Head().Current.Epoch
		must.Do(d.change(client.ChangeRequest{Evacuate: []int{1}, AcceptRisks: true}))
		must.Do(d.change(client.ChangeRequest{Cancel: true}))
		defer d.lead()()
		d.pass(100, 0)
		head := d.store.Head()
		if head.Next != nil || !placement.Compare(before, head.Current.Epoch).Empty() {
			t.Fatal("the evacuation was not dropped")
		}
		for _, id := range before.Committees[1].Members {
			if _, quarantined := head.Quarantined[id]; !quarantined {
				t.Errorf("collector %d is not quarantined", id)
			}
		}
	})
}

func TestARotationLeavesQuarantinedAndRevokedCollectorsInTheirSeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t, 90, 9)
		before := d.store.Head().Current.Epoch
		for _, committee := range before.Committees {
			d.replica.Must(t, &state.Quarantine{Collectors: committee.Members[:1]},
				&state.Revoke{Role: principal.Collector, Name: before.Collectors[committee.Members[1]].Name})
		}
		must.Do(d.change(client.ChangeRequest{Rotate: true, Batch: 10, Force: true, WarmUpMS: 1}))
		defer d.lead()()
		d.pass(200, 0)
		head := d.store.Head()
		if head.Next != nil || head.Current.Change.Unfinished || placement.Compare(before, head.Current.Epoch).Empty() {
			t.Fatal("the rotation did not finish, or moved nobody")
		}
		for c, committee := range before.Committees {
			for seat, kind := range []string{"quarantined", "revoked"} {
				if got, want := head.Current.Committees[c].Members[seat], committee.Members[seat]; got != want {
					t.Errorf("committee %d: collector %d took the seat of %d, which is %s", c, got, want, kind)
				}
			}
		}
	})
}

func TestAChangeWhoseRisksWereAcceptedCanBeForced(t *testing.T) {
	d, request := newDesk(t, 21, 7), enrolling(8)
	request.AcceptRisks = true
	for i := range 8 {
		request.Remove = append(request.Remove, fmt.Sprint("collector-", i))
	}
	must.Do(d.change(request))
	if err := d.change(client.ChangeRequest{Force: true}); err != nil {
		t.Error(err)
	}
}

func TestThePlanOfACancelMovesNothing(t *testing.T) {
	head, _ := newHead(t, 14)
	request := enrolling(7)
	request.PerLine = 15
	stageFor(t, head, request)
	head.Current, head.Next = head.Next, nil // The newcomers are still spares, and enough for a committee.
	if plan := stageFor(t, head, client.ChangeRequest{Cancel: true}); plan.Steps != 1 || plan.LinesMoved.Count > 0 || head.Next.Change.Unfinished {
		t.Errorf("%d steps move %d lines, and it is unfinished: %v", plan.Steps, plan.LinesMoved.Count, head.Next.Change.Unfinished)
	}
}

func TestAFaultyLineStaysAfterARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t, 14, 7)
		before := d.store.Head().Current.Epoch
		must.Do(d.change(enrolling(7)))
		faulty := placement.Compare(before, d.store.Head().Next.Epoch).LinesMoved[0]
		d.pass(10, faulty)
		d.restore()
		defer d.lead()()
		d.pass(100, faulty)
		if moved := placement.Compare(before, d.store.Head().Current.Epoch).LinesMoved; len(moved) == 0 || slices.Contains(moved, faulty) {
			t.Errorf("line %d alerts, and these moved: %v", faulty, moved)
		}
	})
}

func TestAFaultKeepsItsWitnessesAfterARestore(t *testing.T) {
	for name, repeated := range map[string]bool{"the leader carries on": false, "the operator asks again": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const faulty, perLine = 7, 9
				d, rotation := newDesk(t, 10*perLine, perLine), client.ChangeRequest{Rotate: true, Batch: 10, WarmUpMS: 1}
				before := d.store.Head().Current.Epoch
				stop := d.lead()
				d.pass(1, faulty)
				must.Do(d.change(rotation))
				d.pass(200, faulty)
				stop()

				if d.restore(); repeated {
					go func() { must.Do(d.change(rotation)) }()
					synctest.Wait()
				}
				defer d.lead()()
				d.pass(200, faulty)
				c, _, _ := before.Position(faulty)
				strangers := slices.DeleteFunc(slices.Clone(d.store.Head().Current.Committees[c].Members), func(id uint32) bool {
					return slices.Contains(before.Committees[c].Members, id)
				})
				if len(strangers) > 0 {
					t.Errorf("%d of %d members never saw the line healthy", len(strangers), perLine)
				}
			})
		})
	}
}

// widening returns a head in which more collectors were enrolled for wider committees, and are still spares.
func widening(t *testing.T) *state.Head {
	head, _ := newHead(t, 70)
	request := enrolling(80)
	request.PerLine = 15
	if risks := stageFor(t, head, request).Risks; len(risks) > 0 {
		t.Fatal(risks)
	}
	head.Current, head.Next = head.Next, nil
	return head
}

func TestCommitteesFromTheSparesOfAnAbandonedWideningAreARisk(t *testing.T) {
	cancel := client.ChangeRequest{Cancel: true}
	for name, requests := range map[string][]client.ChangeRequest{
		"a rotation after a cancel": {cancel, {Rotate: true}},
		"a force after a cancel":    {cancel, {Force: true}},
		"a smaller size":            {{PerLine: 11}},
	} {
		var plan client.ChangePlan
		head := widening(t)
		for _, request := range requests {
			plan = stageFor(t, head, request)
		}
		if len(plan.Risks) != 1 || !strings.Contains(plan.Risks[0], "raises the chance of capture") {
			t.Errorf("%s leaves %d committees of %d, at %.2g, and its risks are %q", name, plan.Committees, plan.PerLine, plan.CaptureProbability, plan.Risks)
		}
	}
	if risks := stageFor(t, widening(t), client.ChangeRequest{Rotate: true}).Risks; len(risks) > 0 {
		t.Errorf("a change that joins the widening: %q", risks)
	}
}

func TestAnEvacuationNamesTheAlertsThatItWillEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t, 21, 7)
		current := d.store.Head().Current
		lost, kept := current.Committees[1].Lines[3], current.Committees[0].Lines[3]
		d.pass(1, lost)
		d.pass(1, kept)
		plan := must.Get(d.Change(t.Context(), client.ChangeRequest{Evacuate: []int{1}, DryRun: true}, state.Mark{}))
		if !slices.Equal(plan.AlertsAtRisk.First, []string{current.Inventory.Name(lost)}) {
			t.Errorf("%+v", plan.AlertsAtRisk)
		}
	})
}

func TestAShortRetentionHidesNoFaultFromAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t, 14, 7)
		before, request := d.store.Head().Current.Epoch, enrolling(7)
		request.DryRun = true
		faulty, _ := before.Inventory.Lookup(must.Get(d.Change(t.Context(), request, state.Mark{})).LinesMoved.First[0])
		d.replica.Must(t, &state.Retain{Windows: 1})
		for range 2 { // A line that is well after one run of alerts needs only its anchors.
			d.pass(1, faulty)
			d.pass(10, faulty+1)
		}
		must.Do(d.change(enrolling(7)))
		if moved := placement.Compare(before, d.store.Head().Next.Epoch).LinesMoved; len(moved) == 0 || slices.Contains(moved, faulty) {
			t.Errorf("line %d alerted lately, and these move: %v", faulty, moved)
		}
	})
}

func TestALineMovesOnceItsBaselinesAreKeptOrCannotBe(t *testing.T) {
	for name, c := range map[string]struct{ kept, ownPrograms, moves bool }{
		"owed": {}, "kept": {kept: true, moves: true}, "tested by other programs": {ownPrograms: true, moves: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newDesk(t, 14, 7)
				before := d.store.Head().Current.Epoch
				d.ownPrograms = c.ownPrograms
				faulty := before.Committees[1].Lines[0]
				if d.pass(1, faulty); c.kept {
					head := d.store.Head()
					d.replica.Must(t, statetest.Keep(head, faulty))
				}
				must.Do(d.change(client.ChangeRequest{Remove: []string{before.Collectors[before.Committees[1].Members[0]].Name}, AcceptRisks: true}))
				defer d.lead()()
				d.pass(300, faulty)
				p := must.Get(d.Progress(t.Context()))
				if held := slices.Equal(p.Holding.First, []string{before.Inventory.Name(faulty)}); p.Done != c.moves || held == c.moves {
					t.Errorf("%+v", p)
				}
			})
		})
	}
}

// The leader may activate an overdue epoch as soon as a window is decided.
func TestAChangeCanBeCancelledRightAfterARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t, 14, 7)
		before := d.store.Head().Current.Epoch
		must.Do(d.change(enrolling(7)))
		d.restore()
		defer d.lead()()
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		if _, err := d.Change(ctx, client.ChangeRequest{Cancel: true}, state.Mark{}); err != nil {
			t.Error(err)
		}
		if d.pass(100, 0); !placement.Compare(before, d.store.Head().Current.Epoch).Empty() {
			t.Error("the change took effect")
		}
	})
}
