package check

import (
	"testing"

	"github.com/quorvet/quorvet/audit/record"
)

// addenda has each replica show one for the victim.
func addenda(bodies ...string) func(*record.Record) {
	return func(r *record.Record) {
		for replica, body := range bodies {
			r.Bodies[body] = []byte(body)
			r.Explanations = append(r.Explanations, record.Read{Replica: replica, Ask: record.AskAddendum, Window: victim, Ended: second(1200), Code: 200, Sum: body})
		}
	}
}

func TestOnlyACutMayKeepAClearFaultForTheAddendum(t *testing.T) {
	const found = `{"complete":true,"alerts":[{"line":"bad","e":4096}]}`
	incomplete, cut := func(t *told) { inDoubt(t); t.incomplete = true }, cutOff("1080 1130", "a")
	tryExcuses(t, NotHidden, incomplete, map[string]excuse{
		"cut off":        {faults: cut, after: addenda(`{}`, found), holds: true},
		"nothing failed": {after: addenda(found)},
		"an election":    {faults: []string{"1101 1105 kill down 0"}, after: addenda(found)},
		"an outage":      {faults: []string{"1101 1130 kill down 0,1"}, after: addenda(found)},
		"never added":    {faults: cut, after: addenda(`{}`)},
	})
	tryExcuses(t, SameBytes, incomplete, map[string]excuse{"two differ": {faults: cut, after: addenda(found, `{"alerts":[{"line":"bad","e":8192}]}`)}})
	tryExcuses(t, LateNamed, incomplete, map[string]excuse{"never undecided": {faults: cut, after: addenda(`{"alerts":[{"line":"ok","e":4096}]}`)}})
}

func TestARestoreEndsOnlyAnAddendumThatStillWaited(t *testing.T) {
	const restore = "1400 1420 restore undone"
	tryExcuses(t, NotHidden, func(t *told) { inDoubt(t); t.incomplete = true }, map[string]excuse{
		"kept away until the backup": {faults: []string{"1090 1399 cut split", restore}, holds: true},
		"back long before it":        {faults: []string{"1090 1130 cut split", restore}},
		"only an election":           {faults: []string{"1101 1105 kill down 0", restore}},
	})
}

func TestADarkRegionExcusesOnlyAHistoryOfWhatTheRestoreTook(t *testing.T) {
	const restore, dark = "1400 1420 restore undone", "1090 1399 region-9 dark"
	incomplete := func(t *told) { inDoubt(t); t.incomplete = true }
	history := func(at int64) func(*record.Record) {
		return func(r *record.Record) {
			r.Bodies["history"] = []byte(`{"items":[{"state":"alert","from_window":1100,"through_window":1100}]}`)
			r.Explanations = []record.Read{{Ask: record.AskHistory, Line: "bad", Began: second(at), Ended: second(at), Code: 200, Sum: "history"}}
		}
	}
	tryExcuses(t, Explained, incomplete, map[string]excuse{
		"between backup and restore": {faults: []string{dark, restore}, after: history(1410), holds: true},
		"after the restore":          {faults: []string{dark, restore}, after: history(1430)},
		"back long before":           {faults: []string{"1090 1130 region-9 dark", restore}, after: history(1410)},
	})
	tryExcuses(t, NotHidden, incomplete, map[string]excuse{"a lost fault": {faults: []string{dark, restore}}})
}
