package check

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

func TestRealCollectorsAreHeldToTheOutages(t *testing.T) {
	// dies has "ok" die shortly before the victim's close, and alert until its repair. The pager sees that after a while.
	dies := func(pagedAfter time.Duration) func(*record.Record) {
		return func(r *record.Record) {
			start := r.Close(victim).Add(-onset - time.Second/2)
			r.Outages = append(r.Outages, record.Outage{Start: start, End: r.Close(victim).Add(time.Second / 2), Lines: []string{"ok"}})
			r.Pagers = []record.Pager{{At: start}, {At: start.Add(pagedAfter), Covered: []string{"bad", "ok"}}}
		}
	}
	both := func(t *told) { t.alerts = []string{"bad", "ok"} }
	blinded := func(t *told) { t.alerts, t.blind, t.degraded = nil, []string{"bad", "off"}, 2 }
	for name, c := range map[string]struct {
		tell  func(*told)
		after func(*record.Record)
		want  []Rule
	}{
		"a faithful cluster":         {},
		"a late alert":               {tell: func(t *told) { inDoubt(t); t.late = []string{"bad"} }},
		"dead, and read as healthy":  {tell: func(t *told) { t.alerts = nil }, after: around(2, "split"), want: []Rule{NotHidden}},
		"dead, and only blind":       {tell: blinded, want: []Rule{NotHidden}},
		"blind with collectors down": {tell: blinded, after: around(2, "split")},
		"unreachable, and not blind": {tell: func(t *told) { t.blind = nil }, want: []Rule{BlindNamed}},
		"blind, though it answered":  {tell: func(t *told) { t.blind, t.degraded = []string{"off", "ok"}, 2 }, want: []Rule{NotBlinded}},
		"both alerting and blind":    {tell: func(t *told) { t.blind, t.degraded = []string{"bad", "off"}, 2 }, want: []Rule{BlindNamed}},
		"a weak late alert": {
			tell: func(t *told) { inDoubt(t); t.late = []string{"bad"} }, after: replace(`"e":4096`, `"e":40`, record.AskLate), want: []Rule{Chain, Admitted},
		},
		"a committee short of a seat":   {after: func(r *record.Record) { r.Tables[0].Committees[0][1] = "a" }, want: []Rule{Seated}},
		"a liar that is not listed":     {after: func(r *record.Record) { r.Tables[0].Committees[0][2] = "d" }, want: []Rule{Seated}},
		"held up":                       {tell: func(t *told) { t.latency, t.seenAfter = 9800, 9800*time.Millisecond }, want: []Rule{NotHeld}},
		"an outage that is paged":       {tell: both, after: dies(12 * time.Second)},
		"an outage that is paged late":  {tell: both, after: dies(time.Minute), want: []Rule{Paged}},
		"an outage that is never paged": {tell: both, after: dies(-time.Second), want: []Rule{Paged}},
		"alerts after the repair":       {after: func(r *record.Record) { r.Outages[0].End = r.Close(last - 20) }, want: []Rule{FalseAlerts}},
	} {
		t.Run(name, func(t *testing.T) {
			r := story(func(window int64, told *told) {
				if window == victim && c.tell != nil {
					c.tell(told)
				}
			})
			r.Reports, r.Duties = nil, r.Duties[2:]
			r.Tables = []record.Table{{Epoch: 1, PerLine: 3, Lines: 3, Committees: [][]string{{"a", "b", "c"}}}}
			r.Outages = []record.Outage{{Start: 1, End: record.Never, Lines: []string{"bad"}}, {End: record.Never, Lines: []string{"off"}}}
			if c.after != nil {
				c.after(r)
			}
			expect(t, r, c.want...)
		})
	}
}
