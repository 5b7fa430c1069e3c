//go:build integration

package admin_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/must"
)

// These drills leave a standing fault with collectors that never saw its line healthy.

func (d *drill) blind(w *client.Window) []string {
	var answer struct{ Lines []string }
	must.Do(json.Unmarshal(must.Get(d.operator.Raw(d.Context(), fmt.Sprint("/v1/windows/", w.Number, "/blind"))), &answer))
	return answer.Lines
}

// unresolved checks that no window from the given one up to now called any of
// the lines healthy, and that none of their incidents ever looked well.
func (d *drill) unresolved(from int64, lines ...string) {
	d.Helper()
	end := d.now()
	for w, err := range d.operator.Follow(d.Context(), from) {
		blind := d.blind(must.Get(w, err))
		for _, line := range lines {
			if !alerts(w, line) && !slices.Contains(blind, line) && w.BlindLines == len(blind) {
				d.Fatalf("%s reads as healthy in window %d of %d, in epoch %d", line, w.Number-from, end-from, w.Epoch)
			}
		}
		if w.Number >= end {
			break
		}
	}
	for _, line := range lines {
		if i := d.incidentOf(line); i.State != "open" || i.Flaps > 0 {
			d.Fatalf("the incident of %s: %+v", line, i)
		}
	}
}

func (d *drill) incidentsOf(line string) []client.Incident {
	var page client.Page[client.Incident]
	must.Do(json.Unmarshal(must.Get(d.operator.Raw(d.Context(), "/v1/incidents?kind=fault&line="+line)), &page))
	return slices.DeleteFunc(page.Items, func(i client.Incident) bool { return i.State == "merged" })
}

func (d *drill) incidentOf(line string) client.Incident {
	d.Helper()
	all := d.incidentsOf(line)
	if len(all) != 1 {
		d.Fatalf("%s has the incidents %+v", line, all)
	}
	return all[0]
}

// untilUnwell waits until some lines are blind or alert, as they do if their baselines were handed over in time, and no other is blind.
func (d *drill) untilUnwell(lines ...string) {
	d.Helper()
	d.until(fmt.Sprint("just these are unwell: ", lines), func(w *client.Window) bool {
		silent := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return alerts(w, line) })
		return slices.Equal(slices.Sorted(slices.Values(d.blind(w))), slices.Sorted(slices.Values(silent)))
	})
}

// outlast checks that two faults stay unresolved until one is repaired and the other accepted.
func (d *drill) outlast(since int64, repaired, accepted string) {
	d.Helper()
	d.pass(100)
	d.unresolved(since, repaired, accepted)
	d.untilUnwell(repaired, accepted)

	d.faults.Delete(repaired)
	d.untilUnwell(accepted)
	d.unresolved(since, accepted)
	d.run("accept", "--incident", fmt.Sprint(d.incidentOf(accepted).ID))
	d.untilUnwell()
	d.until("the incidents resolve", func(w *client.Window) bool {
		return len(w.Alerts) == 0 && d.incidentOf(repaired).State == "resolved" && d.incidentOf(accepted).State == "resolved"
	})
	d.collapse(repaired) // Its baseline is now the healthy level.
}

// linesOf names a committee's first lines.
func (d *drill) linesOf(committee, count int) (names []string) {
	epoch := d.firstEpoch()
	for _, line := range epoch.Committees[committee].Lines[:count] {
		names = append(names, epoch.Inventory.Name(line))
	}
	return names
}

func TestAFaultOutlivesAnEvacuation(t *testing.T) {
	d := newDrill(t, 400, 10, 5)
	lines := d.linesOf(1, 3)
	since := d.collapse(lines[:2]...)
	d.until("their incidents open", func(*client.Window) bool { return len(d.incidentsOf(lines[0])) > 0 && len(d.incidentsOf(lines[1])) > 0 })
	d.run("admin", "evacuate", "1", "--accept-risks")
	d.pass(detect.WarmUp + 5)
	d.faults.Store(lines[2], d.now()) // The new committee has seen this one healthy.
	d.settle()
	if w := d.latest(); !alerts(w, lines[2]) {
		t.Errorf("%s does not alert: %+v", lines[2], w)
	}
	d.faults.Delete(lines[2])
	d.outlast(since, lines[0], lines[1])
}

func TestAFaultOutlivesAForcedMove(t *testing.T) {
	d := newDrill(t, 400, 10, 5)
	lines := d.linesOf(1, 2)
	since := d.collapse(lines...)
	epoch := d.firstEpoch()
	d.run("admin", "remove", epoch.Collectors[epoch.Committees[1].Members[0]].Name, "--accept-risks")
	d.run("changes", "--force")
	d.settle()
	if all := d.committees(); len(all) != 1 || all[0].Index != 0 {
		t.Fatalf("the lines did not move: %+v", all)
	}
	d.pass(100)
	d.sound(since, lines...)
}

func TestAFaultOutlivesTheLossOfBaselines(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]int{"most": 3, "all": 5} {
		t.Run(name, func(t *testing.T) {
			d := newDrill(t, 200, 5, 5)
			since := d.collapse("line-7", "line-150")
			d.wipe(collectors(0, wiped)...)
			d.stop(collectors(0, 5)...) // A restart forgets nothing.
			for _, name := range collectors(0, 5) {
				d.collect(name)
			}
			d.outlast(since, "line-7", "line-150")
		})
	}
}

// Two members report the fault and two cannot judge it until they inherit its baselines, so the liar's word would decide.
func TestALiarCannotEndAFaultThatOthersCannotJudge(t *testing.T) {
	d := newDrill(t, 200, 5, 5)
	d.lying.Store("collector-4", true)
	since := d.collapse("line-7", "line-150")
	d.wipe("collector-0", "collector-1")
	inherited := d.until("the faults alert again", func(w *client.Window) bool { return alerts(w, "line-7") && alerts(w, "line-150") }).Number
	d.pass(100)
	d.unresolved(since, "line-7", "line-150")
	d.sound(inherited, "line-7", "line-150")
}
