//go:build integration

package admin_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestANewInventoryLeavesThePastAlone(t *testing.T) {
	d := newDrill(t, 600, 15, 5)
	since := d.collapse("line-0", "line-300")
	past := must.Get(d.raw(since))

	file := d.lineFile(3, 606)
	var plan client.ChangePlan
	must.Do(json.Unmarshal([]byte(d.run("apply", "--lines", file, "--dry-run", "--json")), &plan))
	if plan.LinesAdded.Count != 6 || plan.LinesRetired.Count != 3 || plan.LinesMoved.Count != 0 || !must.Get(d.operator.Progress(t.Context())).Done {
		t.Fatalf("the dry run: %+v", plan)
	}
	d.refused("it retires 500 of 600 lines", "apply", "--lines", d.lineFile(0, 100))
	twice := filepath.Join(t.TempDir(), "twice.csv")
	must.Do(os.WriteFile(twice, []byte("line\na\nb\na\n"), 0o600))
	d.refused(`row 4: line "a" is listed twice`, "apply", "--lines", twice)

	d.run("apply", "--lines", d.lineFile(0, 700))
	d.run("apply", "--lines", file, "--accept-risks") // It undoes the mistake.
	d.Aggregator(must.Get(d.Ready(t.Context()))).Kill()
	d.run("changes", "--wait")
	for id := 600; id < 700; id++ {
		d.learnt.Store(fmt.Sprint("line-", id), d.now())
	}
	d.collapse("line-605")
	d.sound(since, "line-300")
	if status := must.Get(d.operator.Status(t.Context())); status.Lines != 603 || must.Get(d.raw(since)) != past {
		t.Errorf("%d lines, and window %d reads %s", status.Lines, since, must.Get(d.raw(since)))
	}
	if out := d.run("apply", "--lines", file); !strings.Contains(out, "Nothing would change") {
		t.Error("the same file changed something")
	}

	d.faults.Delete("line-0")
	d.run("apply", "--lines", d.lineFile(0, 606), "--wait")
	if out := d.run("incidents", "--state", "all", "--line", "line-0"); strings.Contains(out, "No incidents") {
		t.Error("a line that was retired and added again lost its incident")
	}
}

func TestFaultsOutliveAMoveOfLines(t *testing.T) {
	d := newDrill(t, 600, 10, 5)
	var faulty []string // enough that some are drawn to move
	for id := range 12 {
		faulty = append(faulty, fmt.Sprint("line-", 50*id))
	}
	list := "collector\n"
	for id := range 15 {
		list += fmt.Sprintf("collector-%d\n", id)
	}
	path := filepath.Join(t.TempDir(), "collectors.csv")
	must.Do(os.WriteFile(path, []byte(list), 0o600))
	d.run("apply", "--collectors", path, "--accept-risks")
	since := d.collapse(faulty...) // before the new committee has seen any line
	for id := 10; id < 15; id++ {
		d.collect(fmt.Sprint("collector-", id))
	}
	d.settle()
	d.pass(50)
	d.sound(since, faulty...)
	if all := d.committees(); len(all) != 3 || all[2].Lines < 188 {
		t.Errorf("want a third committee with its share of the lines: %+v", all)
	}
}

func TestCommitteesAreWidenedUnderAFault(t *testing.T) {
	d := newDrill(t, 300, 21, 7)
	d.run("apply", "--per-line", "9")
	d.progressUntil("a committee has given up its lines", func(p client.ChangeProgress) bool { return p.Epoch > 1 })
	since := d.collapse("line-7")
	d.settle()
	d.pass(50)
	d.sound(since, "line-7")
	d.collapse("line-8")
	d.sound(d.first)
	if status := must.Get(d.operator.Status(t.Context())); status.Committees != 2 || status.PerLine != 9 || status.CollectorsHeard != 18 {
		t.Errorf("%d collectors heard, in %d committees of %d", status.CollectorsHeard, status.Committees, status.PerLine)
	}
	d.refused("can only be raised", "apply", "--per-line", "7")
	d.run("verify")
}

func TestASeatWaitsForItsNewCollector(t *testing.T) {
	d := newDrill(t, 200, 6, 3)
	d.run("admin", "replace", "collector-0", "heir")
	d.pass(60)
	waiting := func(p client.ChangeProgress) bool {
		return p.Epoch == 1 && p.FirstWindow == 0 && slices.Equal(p.WaitingFor.First, []string{"heir"})
	}
	d.progressUntil("it waits for a collector that is not running", waiting)
	d.starved.Store("heir", true)
	d.collect("heir")
	d.pass(200)
	d.progressUntil("it waits for a collector without a feed", waiting)
	if !strings.Contains(d.run("status"), "A change is waiting") {
		t.Error("status does not say that a change waits")
	}
	d.starved.Delete("heir")
	d.settle()
	d.refused("cannot be enrolled again", "admin", "enrol", "collector-0")

	// With a second member revoked, its committee depends on the heir.
	isHeir := func(m client.Member) bool { return m.Name == "heir" }
	seats := d.committees()[slices.IndexFunc(d.committees(), func(c client.Committee) bool {
		return slices.ContainsFunc(c.Members, isHeir)
	})].Members
	others := slices.DeleteFunc(seats, isHeir)
	d.run("admin", "revoke", others[0].Name)
	d.refused("too few collectors to alert", "admin", "revoke", others[1].Name)
	d.until("the revoked collector is missed", func(w *client.Window) bool { return w.DegradedLines == 100 && w.BlindLines == 0 })
	d.run("admin", "replace", others[0].Name, "second")
	d.collect("second")
	d.settle()
	d.until("the seat is filled", func(w *client.Window) bool { return w.DegradedLines == 0 })
	d.sound(d.first)
}

func TestARotationFinishesUnderAFault(t *testing.T) {
	d := newDrill(t, 450, 39, 13)
	before := d.committees()
	since := d.collapse("line-7")
	d.run("admin", "rotate")
	d.settle()
	d.pass(50)
	d.sound(since, "line-7")
	for c, committee := range d.committees() {
		if !slices.ContainsFunc(committee.Members, func(m client.Member) bool { return !slices.Contains(before[c].Members, m) }) {
			t.Errorf("committee %d is as it was", c)
		}
	}

	d.repair("line-7")
	d.until("the repair is seen", func(w *client.Window) bool { return !alerts(w, "line-7") })
	d.collapse("line-7", "line-8")
	d.sound(d.first)
}

func TestACapturedCommitteeIsEvacuated(t *testing.T) {
	d := newDrill(t, 600, 15, 5)
	epoch := d.firstEpoch()
	for _, id := range epoch.Committees[1].Members[:3] {
		d.lying.Store(epoch.Collectors[id].Name, true)
	}
	victim := epoch.Inventory.Name(epoch.Committees[1].Lines[0])
	d.faults.Store(victim, d.now()+1)
	d.pass(10)
	if w := d.latest(); alerts(w, victim) || w.BlindLines > 0 {
		t.Fatal("the majority failed to hide a fault")
	}
	d.faults.Clear()

	d.run("admin", "evacuate", "1", "--accept-risks")
	began := d.untilDecided("its lines read as blind", func(w *client.Window) bool { return w.BlindLines == 200 }).Number
	ended := d.until("its lines are watched again", func(w *client.Window) bool { return len(d.blind(w)) == 0 }).Number
	t.Logf("blind for %d windows", ended-began)
	d.collapse(victim)
	d.sound(ended)
	if status := must.Get(d.operator.Status(t.Context())); status.Committees != 2 || status.Lines != 600 {
		t.Errorf("%d lines in %d committees", status.Lines, status.Committees)
	}
}

func TestRemovingCollectorsClosesACommittee(t *testing.T) {
	d := newDrill(t, 300, 15, 5)
	epoch := d.firstEpoch()
	d.run("admin", "remove", "collector-3", "--accept-risks")
	d.run("changes", "--cancel", "--wait")
	if len(d.committees()) != 3 {
		t.Fatal("the cancelled change took effect")
	}
	for c := range 2 {
		d.run("admin", "remove", epoch.Collectors[epoch.Committees[c].Members[0]].Name, "--accept-risks")
	}
	d.settle()
	d.sound(d.first)
	if all := d.committees(); len(all) != 2 || all[0].Lines != 150 || strings.Contains(d.run("admin", "committees"), "leaving") {
		t.Errorf("%+v", all)
	}
}
