package check

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/audit/record"
)

// untoldEdit puts the windows from one on under epoch 2, of which no collector hears.
func untoldEdit(r *record.Record, from int64) {
	for window := from; window <= last; window++ {
		sum := fmt.Sprint(record.AskWindow, window)
		r.Bodies[sum] = bytes.Replace(r.Bodies[sum], []byte(`"epoch":1`), []byte(`"epoch":2`), 1)
	}
}

func TestALineIsOwedNothingOnlyInTheEpochThatRetiredIt(t *testing.T) {
	retired := func(line string, from int64) func(*record.Record) {
		return func(r *record.Record) {
			untoldEdit(r, from)
			r.Retired = record.Retirements{{Epoch: 2, Lines: []string{line}}}
		}
	}
	for _, rule := range []Rule{NotHidden, BlindNamed} {
		tryExcuses(t, rule, func(t *told) { t.alerts = nil }, map[string]excuse{
			"retired":                {after: retired("bad", victim), holds: true},
			"retired a window later": {after: retired("bad", victim+1)},
			"another line retired":   {after: retired("ok", victim)},
			"retired, and assigned all the same": {after: func(r *record.Record) {
				retired("bad", victim)(r)
				r.Duties = append(r.Duties, record.Duty{Collector: "a", Epoch: 2, FirstWindow: victim, Lines: r.Duties[0].Lines})
			}},
		})
	}
	tryExcuses(t, NotInvented, nil, map[string]excuse{
		"an alert on a retired line": {after: retired("bad", victim)},
		"its last alert":             {after: retired("bad", last+1), holds: true},
	})
}

// The cluster is down from before an edit until the victim's close, and is calm from then on.
func TestAnEditMustReachCollectorsWhileTheyRun(t *testing.T) {
	stopAfter := func(window int64) func(*record.Record) {
		return func(r *record.Record) {
			untoldEdit(r, victim-5)
			r.Tables = []record.Table{{Epoch: 2, PerLine: 3, Lines: 4, Committees: [][]string{{"a", "b", "c"}}}}
			r.Last, r.Reports = victim, slices.DeleteFunc(r.Reports, func(r record.Report) bool { return r.Window > window })
		}
	}
	outage := []string{"1090 1101 kill down 0,1,2"}
	tryExcuses(t, Seated, nil, map[string]excuse{
		"they stop before it is calm": {faults: outage, after: stopAfter(victim), holds: true},
		"they run on":                 {faults: outage, after: stopAfter(victim + 30)},
		"nothing failed":              {after: stopAfter(victim)},
	})
}

func TestAReportUnderAnEarlierMoveBacksOnlyTheLinesThatItNamed(t *testing.T) {
	under := func(lines ...string) func(*record.Record) {
		return func(r *record.Record) {
			for i := range r.Duties {
				r.Duties[i].Announced = true
			}
			r.Duties = append(r.Duties, record.Duty{Collector: "b", FirstWindow: -1, Cut: 1e-3, Lines: lines})
			reportsOf(func(r *record.Report) { r.Epoch = 0 }, "b")(r)
		}
	}
	cut := cutOff("900 never", "b")
	tryExcuses(t, NotInvented, func(t *told) { inDoubt(t); t.late = []string{"bad"} }, map[string]excuse{
		"the same line":           {faults: cut, after: under("bad", "off", "other"), holds: true},
		"another in its position": {faults: cut, after: under("other", "off", "bad")},
		"nothing kept it away":    {after: under("bad", "off", "other")},
	})
}

func TestAQuarantineBeforeACutOffCollectorReturnsVoidsItsReports(t *testing.T) {
	quarantine := func(name string, at int64) func(*record.Record) {
		return func(r *record.Record) { r.Changes = []record.Change{attempt(record.Quarantine, name, at, 200)} }
	}
	cut := cutOff("1095 1160", "a")
	tryExcuses(t, NotHidden, func(t *told) { inDoubt(t); t.incomplete = true }, map[string]excuse{
		"while it is away":  {faults: cut, after: quarantine("a", 1140), holds: true},
		"after its return":  {faults: cut, after: quarantine("a", 1180)},
		"of another":        {faults: cut, after: quarantine("b", 1140)},
		"it was never away": {after: quarantine("a", 1140)},
	})
}
