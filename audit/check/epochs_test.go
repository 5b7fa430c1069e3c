package check

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/audit/record"
)

func TestEachLineHasTheCommitteeThatIsListed(t *testing.T) {
	untold := func(name string) func(*record.Record) {
		return func(r *record.Record) {
			r.Duties = slices.DeleteFunc(r.Duties, func(d record.Duty) bool { return d.Collector == name })
		}
	}
	revoke := func(name string, code int) []record.Change {
		return []record.Change{attempt(record.Revoke, name, last+100, code)}
	}
	for name, c := range map[string]struct {
		change  func(*record.Record)
		changes []record.Change
		want    []Rule
	}{
		"as listed":                  {change: func(*record.Record) {}},
		"a size raised since":        {change: func(r *record.Record) { r.PerLine = 1 }},
		"another member":             {change: func(r *record.Record) { r.Tables[0].Committees[0][2] = "d" }, want: []Rule{Seated}},
		"a line that nobody tests":   {change: func(r *record.Record) { r.Tables[0].Lines++ }, want: []Rule{Seated}},
		"a member untold":            {change: untold("c"), want: []Rule{Seated, BlindNamed}},
		"a revoked member untold":    {change: untold("c"), changes: revoke("c", 200), want: []Rule{BlindNamed}},
		"another collector revoked":  {change: untold("c"), changes: revoke("d", 200), want: []Rule{Seated, BlindNamed}},
		"a revocation refused":       {change: untold("c"), changes: revoke("c", 409), want: []Rule{Seated, BlindNamed}},
		"no table, and a seat short": {change: func(r *record.Record) { untold("c")(r); r.Tables = nil }, changes: revoke("c", 200), want: []Rule{WholeRecord, BlindNamed}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil)
			r.Tables, r.Changes = []record.Table{{Epoch: 1, PerLine: 3, Lines: 3, Committees: [][]string{{"a", "b", "c"}}}}, c.changes
			c.change(r)
			// Without c every line is degraded, and the story counts one.
			expect(t, r, slices.Sorted(slices.Values(c.want))...)
		})
	}
}

func TestAnEditAtAnotherTimeExcusesNoLineThatAMoveLeavesOut(t *testing.T) {
	short := func(edits ...record.Edit) func(*record.Record) {
		return func(r *record.Record) {
			r.Tables, r.Edits = []record.Table{{Epoch: 1, PerLine: 3, Lines: 4, Committees: [][]string{{"a", "b", "c"}}}}, edits
			for i := range r.Duties {
				r.Duties[i].FirstWindow = first
			}
		}
	}
	disturbed := []string{"900 never kill down 0,1,2"}
	tryExcuses(t, Seated, nil, map[string]excuse{
		"no edit":               {faults: disturbed, after: short()},
		"a later edit":          {faults: disturbed, after: short(put("x", last, 200, "new"))},
		"an edit with the move": {faults: disturbed, after: short(put("x", first-1, 200, "new")), holds: true},
	})
}

func TestOnlyACutThatLastsAnEpochExcusesAMemberUntold(t *testing.T) {
	untold := func(r *record.Record) {
		r.Tables = []record.Table{{Epoch: 1, PerLine: 3, Lines: 3, Committees: [][]string{{"a", "b", "c"}}}}
		r.Duties = slices.DeleteFunc(r.Duties, func(d record.Duty) bool { return d.Collector == "c" })
	}
	tryExcuses(t, Seated, nil, map[string]excuse{
		"all of it":         {faults: cutOff("900 never", "c"), after: untold, holds: true},
		"most of it":        {faults: cutOff("1050 never", "c"), after: untold},
		"another collector": {faults: cutOff("900 never", "b"), after: untold},
	})
}

// Nobody can tell that committee of its lines, so the record lacks them.
func TestACommitteeThatIsCutOffForAnEpochHasTheLinesThatAreBlind(t *testing.T) {
	listing := func(lines int) func(*record.Record) {
		return func(r *record.Record) {
			r.Tables = []record.Table{{Epoch: 1, PerLine: 3, Lines: lines, Committees: [][]string{{"a", "b", "c"}, {"d", "e", "f"}}}}
			for window := int64(first); window <= last; window++ {
				r.Bodies[fmt.Sprint(record.AskBlind, window)] = fmt.Appendf(nil, `{"window":%d,"lines":["x","y","z"]}`, window)
			}
		}
	}
	edited := func(lines int) func(*record.Record) {
		return func(r *record.Record) {
			listing(lines)(r)
			for _, name := range r.Tables[0].Committees[1] {
				r.Duties = append(r.Duties, record.Duty{Collector: name, Epoch: 1, Lines: []string{"retired", "x"}})
			}
			r.Tables[0].Epoch = 2
			untoldEdit(r, victim)
		}
	}
	all := cutOff("900 never", "d", "e", "f")
	tryExcuses(t, Seated, nil, map[string]excuse{
		"as many as are lacking": {faults: all, after: listing(6), holds: true},
		"it missed an edit":      {faults: all, after: edited(6), holds: true},
		"an edit lost a line":    {faults: all, after: edited(7)},
		"a line too many":        {faults: all, after: listing(5)},
		"one that is not blind":  {faults: all, after: listing(7)},
		"a member could hear":    {faults: cutOff("900 never", "d", "e"), after: listing(6)},
		"it could hear at first": {faults: cutOff("1050 never", "d", "e", "f"), after: listing(6)},
	})
}
