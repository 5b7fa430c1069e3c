package check

import (
	"testing"

	"github.com/quorvet/quorvet/audit/record"
)

func TestALateAttemptMayNotUndoANewerOne(t *testing.T) {
	for name, c := range map[string]struct {
		newer  int
		read   string
		faults []string
		want   []Rule
	}{
		"the newer stands":        {200, "new", nil, nil},
		"the older came back":     {200, "old", nil, []Rule{NotUndone}},
		"the newer got no answer": {0, "old", nil, nil},
		"a restore took it":       {200, "old", []string{"1100.5 1105 restore undone"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil, c.faults...)
			r.Settings = []record.Setting{
				{Change: attempt(record.Retain, "", victim, 0), Value: "old"},
				{Change: attempt(record.Retain, "", victim+1, c.newer), Value: "new"},
				{Change: attempt(record.Retain, "", victim+9, 200), Value: c.read, Read: true},
			}
			expect(t, r, c.want...)
		})
	}
}

func TestAnAcknowledgementMayNotCoverALaterEscalation(t *testing.T) {
	for sent, want := range map[int64][]Rule{victim - 5: {NotUndone}, victim + 5: nil} {
		r := tellOfVictim(t, nil)
		r.Changes = []record.Change{attempt(record.Acknowledge, "incident 1", sent, 0)}
		events(`{"seq":1,"incident":1,"type":"escalated","window":1100},{"seq":2,"incident":1,"type":"acknowledged"}`)(r)
		expect(t, r, want...)
	}
}

func TestAChangeMustFinishWhileThereIsAMajority(t *testing.T) {
	for fault, want := range map[string][]Rule{"2000 3000 kill down 0": {Finishes}, "2000 3000 kill down 0,1": nil} {
		r := tellOfVictim(t, nil, fault)
		r.Tasks = []record.Task{{What: "rotate", Began: second(2000), Ended: second(3500)}}
		expect(t, r, want...)
	}
}

func TestAlertmanagerMustShowTheIncidents(t *testing.T) {
	page, quiet := []record.Page{{Incident: 1, Severity: "warning"}}, []record.Page{{Incident: 1, Severity: "warning", Acknowledged: true}}
	critical, taken := []record.Page{{Incident: 1, Severity: "critical"}}, []record.Page{{Incident: 1, Severity: "critical", Acknowledged: true}}
	both := []record.Page{page[0], critical[0]}
	for name, c := range map[string]struct {
		pager  record.Pager
		faults []string
		want   []Rule
	}{
		"alike":            {pager: record.Pager{Live: page, Firing: page}},
		"critical":         {pager: record.Pager{Live: critical, Firing: both}},
		"only a ticket":    {pager: record.Pager{Live: critical, Firing: page}, want: []Rule{Paged}},
		"acknowledged":     {pager: record.Pager{Live: taken, Firing: page}},
		"still paging":     {pager: record.Pager{Live: taken, Firing: both}, want: []Rule{Paged}},
		"not firing":       {pager: record.Pager{Live: page}, want: []Rule{Paged}},
		"wrongly silenced": {pager: record.Pager{Live: page, Firing: quiet}, want: []Rule{Paged}},
		"never ended":      {pager: record.Pager{Firing: page}, want: []Rule{Paged}},
		"no incident":      {pager: record.Pager{Unattended: []string{"bad"}}, want: []Rule{Paged}},
		"out of reach":     {pager: record.Pager{Live: page}, faults: []string{"1090 1140 no-alertmanager unpaged"}},
		"one wrong clock":  {pager: record.Pager{Live: page}, faults: []string{"1090 1140 wrong-clock none"}, want: []Rule{Paged}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil, c.faults...)
			for _, at := range []int64{victim, victim + 60} {
				c.pager.At = second(at)
				r.Pagers = append(r.Pagers, c.pager)
			}
			expect(t, r, c.want...)
		})
	}
}

func TestExplanationsMustHold(t *testing.T) {
	for name, c := range map[string]struct {
		ask    record.Ask
		bodies []string
		want   []Rule
	}{
		"a true history":  {record.AskHistory, []string{`{"items":[{"state":"alert","from_window":1100,"through_window":1105}]}`}, nil},
		"a false history": {record.AskHistory, []string{`{"items":[{"state":"blind","from_window":1100,"through_window":1105}]}`}, []Rule{Explained}},
		"evidence that changes": {record.AskEvidence, []string{
			`{"testimonies":[{"collector":"c","verdict":"quarantined"}]}`, `{"testimonies":[{"collector":"c","verdict":"normal"}]}`,
		}, []Rule{Explained}},
		"a liar named":            {record.AskSuspects, []string{`{"items":[{"collector":"c","behaviour":"hiding"}]}`}, nil},
		"an honest one is framed": {record.AskSuspects, []string{`{"items":[{"collector":"a","behaviour":"hiding"}]}`}, []Rule{NotFramed}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil)
			for _, body := range c.bodies {
				r.Bodies[body] = []byte(body)
				r.Explanations = append(r.Explanations, record.Read{Ask: c.ask, Line: "bad", Code: 200, Sum: body})
			}
			expect(t, r, c.want...)
		})
	}
}

func TestOnlyARestoreThatHasHappenedLiftsTheRetention(t *testing.T) {
	for readAt, want := range map[int64][]Rule{victim + 5: {NotUndone}, victim + 15: nil} {
		r := tellOfVictim(t, nil, "1102 1110 restore undone")
		r.Settings = []record.Setting{
			{Change: attempt(record.Retain, "", victim, 200), Value: "500"},
			{Change: attempt(record.Retain, "", readAt, 200), Value: "0", Read: true},
		}
		expect(t, r, want...)
	}
}

func TestOnlyAQuietIncidentFromBeforeARestoreMayGoUnpaged(t *testing.T) {
	for name, c := range map[string]struct {
		quiet   map[uint64]record.Time
		restore string
		want    []Rule
	}{
		"brought back":    {map[uint64]record.Time{1: second(1000)}, "1090 1095", nil},
		"its line alerts": {nil, "1090 1095", []Rule{Paged}},
		"opened since":    {map[uint64]record.Time{1: second(1096)}, "1090 1095", []Rule{Paged}},
		"long ago":        {map[uint64]record.Time{1: second(1000)}, "1050 1055", []Rule{Paged}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil, c.restore+" restore undone")
			for _, at := range []int64{victim, victim + 60} {
				r.Pagers = append(r.Pagers, record.Pager{At: second(at), Live: []record.Page{{Incident: 1}}, Quiet: c.quiet})
			}
			expect(t, r, c.want...)
		})
	}
}

func TestOnlyAnIncidentThatIsWellSinceItsSilenceMayPageLater(t *testing.T) {
	for name, c := range map[string]struct {
		lines         []string
		lifted, until int64
		want          []Rule
	}{
		"well":              {[]string{"ok"}, victim - 2, victim + 45, nil},
		"one alerted":       {[]string{"ok", "bad"}, victim - 2, victim + 45, []Rule{Paged}},
		"one was blind":     {[]string{"ok", "off"}, victim - 2, victim + 45, []Rule{Paged}},
		"no lines known":    {nil, victim - 2, victim + 45, []Rule{Paged}},
		"lifted earlier":    {[]string{"ok"}, victim - 4, victim + 45, []Rule{Paged}},
		"lifted afterwards": {[]string{"ok"}, victim + 46, victim + 45, []Rule{Paged}},
		"it stays open":     {[]string{"ok"}, victim - 2, victim + 47, []Rule{Paged}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil)
			r.Changes = []record.Change{attempt(record.Lift, "work", c.lifted, 0)}
			for _, at := range []int64{victim, victim + 2, c.until} {
				r.Pagers = append(r.Pagers, record.Pager{
					At: second(at), Live: []record.Page{{Incident: 1, Severity: "warning"}}, QuietLines: map[uint64][]string{1: c.lines},
				})
			}
			expect(t, r, c.want...)
		})
	}
}

func TestALineThatCameAndWentIsExcusedNoLongerAfterItsSilence(t *testing.T) {
	for _, runs := range []int64{3, 4} {
		r := story(func(window int64, t *told) {
			if ago := victim - 20 - window; ago >= 0 && ago < 2*runs && ago%2 == 0 {
				t.alerts = []string{"bad", "ok"}
			}
		})
		for at := range r.Reports {
			report := &r.Reports[at]
			if ago := victim - 20 - report.Window; report.Collector != "c" && ago >= 0 && ago < 2*runs && ago%2 == 0 {
				report.Lines, report.P, report.Faulty = []uint32{0, 2}, []float64{1e-12, 1e-12}, []uint32{0, 2}
			}
		}
		r.Changes = []record.Change{attempt(record.Lift, "work", victim-15, 0)}
		for _, at := range []int64{victim, victim + 45} {
			r.Pagers = append(r.Pagers, record.Pager{
				At: second(at), Live: []record.Page{{Incident: 1, Severity: "warning"}}, QuietLines: map[uint64][]string{1: {"ok"}},
			})
		}
		expect(t, r, Paged)
	}
}
