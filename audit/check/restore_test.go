package check

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

func TestTheLateAlertsThatARestoreKeepsAreJudgedLikeAnyOthers(t *testing.T) {
	const bad, gone = `{"alerts":[{"line":"bad","e":4096}]}`, ""
	for name, c := range map[string]struct {
		kept      []string // by replica
		readWhole bool     // Its empty final list was read between the backup and the restore.
		silent    bool
		want      []Rule
	}{
		"kept":                   {kept: []string{bad, bad}},
		"only in the history":    {kept: []string{gone, gone}, want: []Rule{Explained}},
		"not among those kept":   {kept: []string{`{"alerts":[]}`}, want: []Rule{Explained}},
		"kept by one replica":    {kept: []string{bad, gone}, want: []Rule{SameBytes}},
		"not on the final list":  {kept: []string{bad}, readWhole: true, want: []Rule{SameBytes}},
		"reported by a minority": {kept: []string{bad}, silent: true, want: []Rule{NotInvented}},
		"too weak":               {kept: []string{`{"alerts":[{"line":"bad","e":40}]}`}, want: []Rule{Admitted}},
		"never undecided":        {kept: []string{`{"alerts":[{"line":"bad","e":4096},{"line":"ok","e":4096}]}`}, want: []Rule{LateNamed}},
		"called complete":        {kept: []string{`{"complete":true,"alerts":[{"line":"bad","e":4096}]}`}, want: []Rule{NotHidden}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, func(t *told) { inDoubt(t); t.silent = c.silent }, "1101 1110 restore undone")
			r.Reads = slices.DeleteFunc(r.Reads, func(read record.Read) bool {
				return read.Window == victim && read.Ask == record.AskLate && !c.readWhole
			})
			r.Reads = append(r.Reads, record.Read{Ask: record.AskLate, Window: victim, Began: second(1120), Ended: second(1120), Code: 410})
			r.Bodies["history"] = []byte(`{"items":[{"state":"alert","from_window":1100,"through_window":1100}]}`)
			r.Explanations = []record.Read{{Ask: record.AskHistory, Line: "bad", Began: second(1115), Ended: second(1115), Code: 200, Sum: "history"}}
			for replica, body := range c.kept {
				read := record.Read{Replica: replica, Ask: record.AskKept, Window: victim, Code: 410}
				if body != gone {
					read.Code, read.Sum, r.Bodies[body] = 200, body, []byte(body)
				}
				r.Explanations = append(r.Explanations, read)
			}
			result := Check(r, 100*time.Millisecond)
			if slices.ContainsFunc(c.want, func(rule Rule) bool { return !result.Broke(rule) }) || c.want == nil && len(result.Violations) > 0 {
				t.Errorf("want %q broken, got %v", c.want, result.Violations)
			}
		})
	}
}
