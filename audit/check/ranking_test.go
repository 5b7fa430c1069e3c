package check

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

func TestAWeakLateAlertNeedsARankingThatAdmitsIt(t *testing.T) {
	for name, c := range map[string]struct {
		unranked bool
		e        []uint64
		want     Rule
	}{
		"two that pass together":       {true, []uint64{10_000, 10_000}, ""},
		"one of those alone":           {true, []uint64{10_000}, Admitted},
		"two that are nearly as good":  {true, []uint64{8000, 8000}, Admitted},
		"two beside a set":             {false, []uint64{10_000, 10_000}, ""},
		"one beside a set":             {false, []uint64{10_000}, Admitted},
		"a clear fault beside the set": {false, []uint64{20_000}, ""},
	} {
		lines := &lineList{All: c.unranked}
		w := &window{document: document{Status: "deferred"}, blind: lines, undecided: lines, late: new(document)}
		for i, e := range c.e {
			w.late.Alerts = append(w.late.Alerts, alert{fmt.Sprint(i), e})
		}
		h := (&checker{Record: new(record.Record)}).newHearing(w, &epoch{})
		h.lines = 1000
		if h.judgeLists(); len(h.result.Violations) != one(c.want != "") || c.want != "" && !h.result.Broke(c.want) {
			t.Errorf("%s: %v", name, h.result.Violations)
		}
	}
}

// weaken makes the victim's fault a weak one, and gives the line "ok" another.
var weaken = reportsOf(func(r *record.Report) {
	r.Lines, r.P, r.Faulty = []uint32{0, 2}, []float64{1e-7, 1e-7}, []uint32{0, 2}
}, "a", "b")

func TestAMissedWindowsWeakFaultsAreLateAlerts(t *testing.T) {
	for name, c := range map[string]struct {
		late   []string
		faults []string
		after  func(*record.Record)
		broken bool
	}{
		"both":                 {late: []string{"bad", "ok"}},
		"one":                  {late: []string{"bad"}, broken: true},
		"none":                 {broken: true},
		"too weak":             {after: reportsOf(func(r *record.Report) { r.P = []float64{1e-3, 1e-3} }, "a")},
		"made after a cutoff":  {after: reportsOf(func(r *record.Report) { r.Sent = r.Sent.Add(cutoff) }, "a")},
		"collectors kept away": {faults: []string{"1100 1130 split split"}, broken: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, func(t *told) {
				deferred(t)
				unheard(t)
				t.late, t.lateStatus = c.late, "deferred"
			}, append(c.faults, "1100.5 1116.5 outage down 0,1")...)
			replace(`{`, `{"all":true,`, record.AskBlind)(r)
			if weaken(r); c.after != nil {
				c.after(r)
			}
			if result := Check(r, 100*time.Millisecond); result.Broke(WeakFound) != c.broken {
				t.Errorf("want it broken: %v, got %v", c.broken, result.Violations)
			}
		})
	}
}

func TestASetHasTheWeakFaultsOfItsPromptReports(t *testing.T) {
	lossless := func(more func(*record.Report)) func(*record.Record) {
		return func(r *record.Record) {
			r.Simulated, r.Lossless = true, true
			weaken(r)
			reportsOf(more, "a")(r)
		}
	}
	tryExcuses(t, WeakFound, func(*told) {}, map[string]excuse{
		"nothing":       {after: lossless(func(*record.Report) {})},
		"a late report": {after: lossless(sentLate), holds: true},
		"a lost packet": {after: func(r *record.Record) { weaken(r); r.Simulated = true }, holds: true},
	})
}
