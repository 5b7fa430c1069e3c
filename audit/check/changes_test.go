package check

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/audit/record"
)

// tellOfVictim returns the story with one window changed, and these rows of faults.
func tellOfVictim(t *testing.T, tell func(*told), faults ...string) *record.Record {
	r := story(func(window int64, told *told) {
		if window == victim && tell != nil {
			tell(told)
		}
	})
	for _, row := range faults {
		fault, err := record.ParseFault(row)
		if err != nil {
			t.Fatal(err)
		}
		r.Faults = append(r.Faults, fault)
	}
	return r
}

func second(s int64) record.Time { return record.Time(s * 1e6) }

func attempt(kind record.Kind, subject string, at int64, code int) record.Change {
	return record.Change{Key: record.Key{Kind: kind, Subject: subject}, Began: second(at), Ended: second(at) + 1000, Code: code}
}

func TestAnOperatorsChangeIsKeptOnce(t *testing.T) {
	for name, c := range map[string]struct {
		codes, counts []int
		faults        []string
		want          []Rule
	}{
		"kept":                       {codes: []int{200}, counts: []int{1, 1}},
		"in doubt, and made late":    {codes: []int{504}, counts: []int{0, 1}},
		"in doubt, and then refused": {codes: []int{0, 503}, counts: []int{1, 1}},
		"confirmed and lost":         {codes: []int{200}, counts: []int{0, 0}, want: []Rule{Confirmed}},
		"shown and taken back":       {codes: []int{504}, counts: []int{1, 0}, want: []Rule{Confirmed}},
		"made twice":                 {codes: []int{504, 200}, counts: []int{2}, want: []Rule{Confirmed}},
		"refused and made":           {codes: []int{503}, counts: []int{1}, want: []Rule{Confirmed}},
		"after the backup":           {codes: []int{200}, counts: []int{0}, faults: []string{"1090 1105 restore undone"}},
		"before the backup":          {codes: []int{200}, counts: []int{0}, faults: []string{"1102 1105 restore undone"}, want: []Rule{Confirmed}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil, c.faults...)
			for _, code := range c.codes {
				r.Changes = append(r.Changes, attempt(record.Note, "x", victim, code))
			}
			for i, count := range c.counts {
				at := second(victim + 10 + int64(i))
				r.Looks = append(r.Looks, record.Look{Key: r.Changes[0].Key, Began: at, Ended: at + 1, Count: count})
			}
			expect(t, r, c.want...)
		})
	}
}

func TestALookMayNotForetellOrContradict(t *testing.T) {
	for name, look := range map[string]record.Look{
		"shown before it was asked for": {Began: second(victim - 2), Ended: second(victim - 1), Count: 1},
		"at odds with its history":      {Began: second(victim + 1), Ended: second(victim + 2), Count: 1, Contradicts: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil)
			r.Changes = []record.Change{attempt(record.Acknowledge, "x", victim, 200)}
			look.Key = r.Changes[0].Key
			r.Looks = append(r.Looks, look)
			expect(t, r, Confirmed)
		})
	}
}

func TestABannedCollectorsReportsMustNotCount(t *testing.T) {
	// Without one of three collectors every line is degraded, and the story counts one.
	for name, c := range map[string]struct {
		changes []record.Change
		want    []Rule
	}{
		"quarantined":       {[]record.Change{attempt(record.Quarantine, "c", last, 200)}, []Rule{BlindNamed}},
		"revoked":           {[]record.Change{attempt(record.Revoke, "c", last, 200)}, []Rule{BlindNamed}},
		"in doubt":          {[]record.Change{attempt(record.Quarantine, "c", last, 504)}, nil},
		"released":          {[]record.Change{attempt(record.Quarantine, "c", last, 200), attempt(record.Release, "c", last, 200)}, nil},
		"a release refused": {[]record.Change{attempt(record.Quarantine, "c", last, 200), attempt(record.Release, "c", last, 503)}, []Rule{BlindNamed}},
		"again":             {[]record.Change{attempt(record.Release, "c", victim, 200), attempt(record.Quarantine, "c", last, 200)}, []Rule{BlindNamed}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil)
			r.Changes = c.changes
			expect(t, r, c.want...)
		})
	}
}

func TestOnlyABanThatMayPrecedeTheCommitExcusesAHiddenFault(t *testing.T) {
	for name, c := range map[string]struct {
		ban   record.Change
		blind bool
		want  []Rule
	}{
		"at the close":       {attempt(record.Quarantine, "a", last+1, 200), true, nil},
		"but not as healthy": {attempt(record.Quarantine, "a", last+1, 200), false, []Rule{BlindNamed}},
		"refused":            {attempt(record.Quarantine, "a", last+1, 409), false, []Rule{NotHidden, BlindNamed}},
		"after the commit":   {attempt(record.Quarantine, "a", last+2, 200), false, []Rule{NotHidden, BlindNamed}},
	} {
		t.Run(name, func(t *testing.T) {
			r := story(func(window int64, t *told) {
				if window == last {
					t.alerts = nil
				}
				if window == last && c.blind {
					t.blind, t.degraded = []string{"bad", "off"}, 2
				}
			})
			r.Changes = []record.Change{c.ban}
			expect(t, r, c.want...)
		})
	}
}

func TestAReportSentAgainUnderALateEpochMustCount(t *testing.T) {
	for firstSent, want := range map[record.Time][]Rule{0: nil, second(victim + 1): {NotHidden}} {
		r := tellOfVictim(t, func(t *told) {
			inDoubt(t)
			t.blind, t.degraded, t.incomplete = []string{"bad", "off", "ok"}, 3, true
		})
		for i := range r.Reports {
			if report := &r.Reports[i]; report.Window == victim {
				report.First, report.Sent = firstSent, second(victim+20)
			}
		}
		expect(t, r, want...)
	}
}

func TestTheMajorityFollowsTheMembers(t *testing.T) {
	for name, c := range map[string]struct {
		tell   func(*told)
		faults []string
		want   []Rule
	}{
		"a learner is no voter":   {nil, []string{"1100.5 1102.5 kill down 0,1"}, []Rule{Majority}},
		"the new voter counts":    {nil, []string{"1010 1011 promote joins 3", "1012 1013 remove leaves 0", "1100.5 1102.5 kill down 0,1"}, nil},
		"the old voter does not":  {nil, []string{"1010 1011 promote joins 3", "1012 1013 remove leaves 0", "1100.5 1102.5 kill down 1,2"}, []Rule{Majority}},
		"deferred after a change": {deferred, []string{"1010 1011 promote joins 3", "1012 1013 remove leaves 0", "1100.5 1120 cut cut 0,1/2,3"}, []Rule{NotDeferred}},
		"deferred during one":     {deferred, []string{"1010 1011 promote joins 3", "1012 1130 remove leaves 0", "1100.5 1120 cut cut 0,1/2,3"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, c.tell, c.faults...)
			r.Aggregators = 4
			r.Reads = append(r.Reads, record.Read{Replica: 3, Ask: record.AskLate, Window: last, Ended: second(last + 2), Code: 200, Sum: fmt.Sprint("late", last), Final: true})
			expect(t, r, c.want...)
		})
	}
}

func TestARestoreLosesOnlyWhatFollowedItsBackup(t *testing.T) {
	gone := record.Read{Ask: record.AskWindow, Window: victim, Began: second(victim + 5), Ended: second(victim + 6), Code: 410}
	again := record.Read{Ask: record.AskWindow, Window: victim, Began: second(victim + 7), Ended: second(victim + 8), Code: 200, Sum: fmt.Sprint("window", victim)}
	lost := func(t *told) { t.lost = true }
	for name, c := range map[string]struct {
		tell    func(*told)
		restore string
		reads   []record.Read
		want    []Rule
	}{
		"lost":                     {lost, "1100.5 1101.5", []record.Read{gone}, nil},
		"in the backup, and lost":  {nil, "1101.2 1101.5", []record.Read{gone}, []Rule{Kept}},
		"gone before the restore":  {nil, "1100.5 1110", []record.Read{gone}, []Rule{Kept}},
		"gone, and shown again":    {lost, "1100.5 1101.5", []record.Read{gone, again}, []Rule{StaysLost}},
		"lost, and still in chain": {nil, "1100.5 1101.5", []record.Read{gone}, []Rule{Chain}},
		"decided afterwards":       {func(t *told) { t.latency, t.seenAfter = 900, 900e6 }, "1100.5 1101.5", nil, []Rule{StaysLost}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, c.tell, c.restore+" restore undone")
			r.Reads = slices.Concat(r.Reads, c.reads)
			expect(t, r, c.want...)
		})
	}
}

func TestARestoreMaySkipEventsButNotRenumberThem(t *testing.T) {
	for name, c := range map[string]struct {
		after string
		want  []Rule
	}{
		"skipped":    {`{"seq":1},{"seq":9}`, nil},
		"used again": {`{"seq":1},{"seq":2,"type":"other"}`, []Rule{SameEvents}},
		"too many":   {`{"seq":9}`, []Rule{SameEvents}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil, "0.000005 0.000015 restore undone")
			events(`{"seq":1}`, `{"seq":1},{"seq":2}`, c.after)(r)
			expect(t, r, c.want...)
		})
	}
}
