package admin

import (
	"context"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/spells"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestRenamingALineChangesNoReportOfThePast(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 14, 7)
	schedule := d.store.Head().Schedule
	pass := func() {
		for range 4 {
			head := d.store.Head()
			d.replica.Must(t, state.NewDecide(head.Last+1, head.Current.Number, nil, nil, nil, 0), &state.AppendRecord{Window: head.Last + 1})
		}
	}
	must.Do(d.putAt(t.Context(), client.LinePut{Line: "line-0", Address: new("192.0.2.1"), Labels: map[string]string{"cable": "c12"}}))
	began := d.Now()
	d.replica.Must(t, &state.AddSilence{Silence: incident.Silence{
		From: began, Until: began.Add(time.Hour), Created: incident.Stamp{By: "ops", At: began}, Plan: incident.Plan{Label: facts.Label{Name: "cable", Value: "c12"}},
	}})
	pass()
	past := spells.Query{From: began, To: schedule.End(d.store.Head().Last), By: spells.ByRegion}
	for _, rename := range [][2]string{{"line-0", "second"}, {"second", "third"}, {"third", "line-0"}, {"line-0", "second"}} {
		put := client.LinePut{Line: rename[1], Labels: map[string]string{facts.FormerNameLabel: rename[0]}}
		must.Get(d.Patch(t.Context(), client.InventoryEdit{Put: []client.LinePut{put}, Retire: rename[:1]}, state.Mark{}))
		pass()
		report := must.Get(spells.Ledger{Store: d.store, Yield: context.Context.Err}.Count(t.Context(), past))
		if got, want := report.Whole.Silenced, past.To.Sub(past.From).Milliseconds(); got != want {
			t.Fatalf("after %s, %d ms were silenced, and not %d", rename, got, want)
		}
	}
}

// A line that comes back keeps its baselines, whoever has its name now.
func TestKnownIssueALineThatIsRenamedToARetiredNameCountsAsThatLinesReturn(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 14, 7)
	rename := func(old, name string) client.InventoryResult {
		put := client.LinePut{Line: name, Labels: map[string]string{facts.FormerNameLabel: old}}
		return must.Get(d.Patch(t.Context(), client.InventoryEdit{Put: []client.LinePut{put}, Retire: []string{old}}, state.Mark{}))
	}
	rename("line-0", "spare")
	returned := rename("line-1", "line-0").Returned
	knownbug.Shows(t, returned.Count > 0, "another device is given the baselines of %v", returned.First)
}

// A device is renamed to make way for its replacement, which then gets the old name.
func TestKnownIssueALineThatReturnsAfterItsRenameSharesItsAddress(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 14, 7)
	must.Do(d.putAt(t.Context(), client.LinePut{Line: "line-0", Address: new("192.0.2.1")}))
	renamed := client.LinePut{Line: "old", Labels: map[string]string{facts.FormerNameLabel: "line-0"}}
	must.Get(d.Patch(t.Context(), client.InventoryEdit{Put: []client.LinePut{renamed}, Retire: []string{"line-0"}}, state.Mark{}))
	must.Do(d.putAt(t.Context(), client.LinePut{Line: "line-0"}))
	head := d.store.Head()
	var holders []string
	for line := range uint32(head.Newest().Inventory.Len()) {
		if _, taken := head.Facts.TakenBy(line); head.Newest().Inventory.Active(line) && head.Facts.Address(line).String() == "192.0.2.1" && !taken {
			holders = append(holders, head.Newest().Inventory.Name(line))
		}
	}
	knownbug.Shows(t, len(holders) > 1, "the address is that of %v", holders)
}
