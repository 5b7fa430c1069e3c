package check

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// An excuse is something that befell a window which breaks a rule, and whether the rule allows for it.
type excuse struct {
	faults []string
	after  func(*record.Record)
	holds  bool
}

func tryExcuses(t *testing.T, rule Rule, tell func(*told), excuses map[string]excuse) {
	for name, c := range excuses {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, tell, c.faults...)
			if c.after != nil {
				c.after(r)
			}
			if result := Check(r, 100*time.Millisecond); result.Broke(rule) == c.holds {
				t.Errorf("want %q broken: %v, got %v", rule, !c.holds, result.Violations)
			}
		})
	}
}

// reportsOf changes what some collectors sent in the victim's window.
func reportsOf(change func(*record.Report), collectors ...string) func(*record.Record) {
	return func(r *record.Record) {
		for i, report := range r.Reports {
			if report.Window == victim && slices.Contains(collectors, report.Collector) {
				change(&r.Reports[i])
			}
		}
	}
}

func sentLate(r *record.Report) { r.Sent = r.Sent.Add(time.Second) }

func TestWhatExcusesAHeldWindow(t *testing.T) {
	// opens makes the victim the record's first window. Nobody read the one before, or only its set, at a time.
	opens := func(seen ...record.Time) func(*record.Record) {
		return func(r *record.Record) {
			r.First, r.Reads = victim, slices.DeleteFunc(r.Reads, func(read record.Read) bool { return read.Window < victim })
			for _, at := range seen {
				r.Reads = append(r.Reads, record.Read{Ask: record.AskSet, Window: victim - 1, Began: at, Ended: at, Code: 200, Sum: fmt.Sprint(record.AskSet, victim-1)})
			}
		}
	}
	merged := func(r *record.Record) { r.Mergers = 7 }
	tryExcuses(t, NotHeld, func(t *told) { t.latency, t.seenAfter = 9800, 9800*time.Millisecond }, map[string]excuse{
		"a late honest report":            {after: reportsOf(sentLate, "a")},
		"most reports late":               {after: reportsOf(sentLate, "a", "c")},
		"no prompt report":                {after: reportsOf(sentLate, "a", "b", "c"), holds: true},
		"the first of the record":         {after: opens()},
		"the first, behind a held window": {after: opens(second(victim + 10)), holds: true},
		"one wrong clock":                 {faults: []string{"1000 never wrong-clock none"}},
		"an aggregator that was dead":     {faults: []string{"1100.9 1130 kill down 0"}},
		"one that has just come back":     {faults: []string{"1090 1100.5 kill down 0"}},
		"one that fails meanwhile":        {faults: []string{"1101.5 1130 kill down 0"}, holds: true},
		"an outage just before":           {faults: []string{"1090 1095 kill down 0,1"}, holds: true},
		"all mergers dead":                {faults: []string{"1090 1130 kill down 3,4,5,6,7,8,9"}, after: merged, holds: true},
		"all but one":                     {faults: []string{"1090 1130 kill down 3,4,5,6,7,8"}, after: merged},
		"an outage a cutoff before":       {faults: []string{"1085 1090 kill down 0,1"}},
	})
}

func TestWhatExcusesABlindLine(t *testing.T) {
	flood := reportsOf(func(r *record.Report) { r.Lines, r.P = []uint32{0, 1, 2}, []float64{0, 0, 0} }, "c")
	tryExcuses(t, NotBlinded, func(t *told) { t.blind, t.degraded = []string{"off", "ok"}, 2 }, map[string]excuse{
		"the start of the record":         {after: func(r *record.Record) { r.First = victim - 10 }},
		"a liar's flood":                  {after: flood},
		"a liar's flood in JSON":          {after: func(r *record.Record) { flood(r); r.Duties[2].JSON = true }, holds: true},
		"no verdict to spare":             {after: reportsOf(sentLate, "a"), holds: true},
		"two reports that were held up":   {after: reportsOf(func(r *record.Report) { r.HeldUp = true }, "a", "b"), holds: true},
		"one that was held up":            {after: reportsOf(func(r *record.Report) { r.HeldUp = true }, "a")},
		"an aggregator that fails":        {faults: []string{"1101 1130 kill down 0"}, holds: true},
		"one that failed a cutoff before": {faults: []string{"1090 1130 kill down 0"}},
		"one wrong clock":                 {faults: []string{"1101 1130 wrong-clock none"}},
		"one that failed 5 s before":      {faults: []string{"1096 1130 kill down 0"}},
		"one that came back 5 s before":   {faults: []string{"1080 1096 kill down 0"}},
		"an outage just before":           {faults: []string{"1091 1094 kill down 0,1"}, holds: true},
		"an outage 11 s before":           {faults: []string{"1085 1090 kill down 0,1"}},
		"collectors kept away":            {faults: []string{"1100 1102 split split"}, holds: true},
		"the start of an epoch": {after: func(r *record.Record) {
			sum := fmt.Sprint(record.AskWindow, victim-1)
			r.Bodies[sum] = bytes.Replace(r.Bodies[sum], []byte(`"epoch":1`), []byte(`"epoch":0`), 1)
		}},
	})
}

func TestAHistoryShowsALostLateAlertOnlyUntilTheRestore(t *testing.T) {
	// history says at some time that a line alerted in the victim's window, whose late list nobody had read when it was lost.
	history := func(line string, at int64) func(*record.Record) {
		return func(r *record.Record) {
			r.Reads = slices.DeleteFunc(r.Reads, func(read record.Read) bool { return read.Window == victim && read.Ask == record.AskLate })
			r.Reads = append(r.Reads, record.Read{Ask: record.AskLate, Window: victim, Began: second(1120), Ended: second(1120), Code: 410})
			r.Bodies["history"] = []byte(`{"items":[{"state":"alert","from_window":1100,"through_window":1100}]}`)
			r.Explanations = []record.Read{{Ask: record.AskHistory, Line: line, Began: second(at), Ended: second(at), Code: 200, Sum: "history"}}
		}
	}
	restore := []string{"1102 1110 restore undone"}
	tryExcuses(t, Explained, inDoubt, map[string]excuse{
		"before the restore":      {faults: restore, after: history("bad", 1105), holds: true},
		"before the backup":       {faults: restore, after: history("bad", 1101)},
		"after it":                {faults: restore, after: history("bad", 1115)},
		"a line that was decided": {faults: restore, after: history("ok", 1105)},
		"with no restore":         {after: history("bad", 1105)},
	})
}

func TestWhatExcusesAClearFaultThatStaysUndecided(t *testing.T) {
	// final has the late list first read so many seconds after the close.
	final := func(seconds int64, complete string) func(*record.Record) {
		return func(r *record.Record) {
			replace(`"complete":true`, `"complete":`+complete, record.AskLate)(r)
			for i, read := range r.Reads {
				if read.Window == victim && read.Ask == record.AskLate {
					r.Reads[i].Ended = second(victim + seconds)
				}
			}
		}
	}
	outage := []string{"1102 9860 kill down 0,1"}
	tryExcuses(t, NotHidden, inDoubt, map[string]excuse{
		"an outage beyond the horizon":    {faults: outage, after: final(400, "false")},
		"one beyond the longest backlog":  {faults: outage, after: final(8760, "false"), holds: true},
		"a list that says it is complete": {faults: outage, after: final(8760, "true")},
		"a shorter outage":                {faults: outage, after: final(200, "false")},
	})
}

// simulated makes the record one of a simulated cluster, whose only committee has some owners.
func simulated(lossless bool, owners ...int) func(*record.Record) {
	return func(r *record.Record) {
		r.Setup = record.Setup{Simulated: true, Lossless: lossless}
		reportsOf(func(report *record.Report) { report.Owners = owners }, "a", "b", "c")(r)
	}
}

func both(first, second func(*record.Record)) func(*record.Record) {
	return func(r *record.Record) { first(r); second(r) }
}

func TestOnlyANamedReportExcusesABlindLineInASimulation(t *testing.T) {
	calm := simulated(true, 1, 2)
	liarAbstains := reportsOf(func(r *record.Report) { r.Lines, r.P, r.NoData = nil, nil, []uint32{2} }, "c")
	tryExcuses(t, NotBlinded, func(t *told) { t.blind, t.undecided, t.degraded = []string{"off", "ok"}, []string{"ok"}, 2 }, map[string]excuse{
		"a liar's flood alone":             {after: calm},
		"and a lost packet":                {after: simulated(false, 1, 2), holds: true},
		"and a late honest report":         {after: both(calm, reportsOf(sentLate, "a")), holds: true},
		"a liar without a verdict":         {after: both(calm, liarAbstains)},
		"a weak fault":                     {after: both(calm, reportsOf(func(r *record.Report) { r.Lines, r.P = []uint32{0, 2}, []float64{1e-12, 1e-9} }, "a"))},
		"the failure of no owner":          {faults: []string{"1101 1130 kill down 0"}, after: calm},
		"of one owner":                     {faults: []string{"1101 1130 kill down 1"}, after: calm},
		"of each owner in turn":            {faults: []string{"1101 1130 kill down 1", "1090 1099 kill down 2"}, after: calm},
		"an owner that is only slow":       {faults: []string{"1090 1130 disk slow 1"}, after: simulated(true, 1)},
		"owners that the leader has lost":  {faults: []string{"1101 1130 bridge cut 0/1 leader"}, after: simulated(true, 1)},
		"an owner that had no majority":    {faults: []string{"1090 1100 kill down 0,1"}, after: calm},
		"an outage that is over":           {faults: []string{"1085 1090 kill down 1,2"}, after: calm},
		"collectors kept away":             {faults: []string{"1100 1102 split split"}, after: calm, holds: true},
		"but not for a cutoff":             {faults: []string{"1080 1090 split split"}, after: calm},
		"a majority with no collector":     {faults: []string{"1090 1130 site stranded 0,1/2"}, after: calm, holds: true},
		"a minority that has no collector": {faults: []string{"1090 1130 site stranded 0/1,2"}, after: calm},
	})
}

func TestFailedOwnersExcuseABlindLineOnlyIfTheSetWaitedForItsCollectors(t *testing.T) {
	owner := simulated(true, 1)
	blindAfter := func(ms int64) func(*told) {
		return func(t *told) {
			t.blind, t.undecided, t.degraded = []string{"off", "ok"}, []string{"ok"}, 2
			t.latency, t.seenAfter = ms, time.Duration(ms)*time.Millisecond
		}
	}
	tryExcuses(t, NotBlinded, blindAfter(2800), map[string]excuse{
		"they are down":            {faults: []string{"1101 1130 kill down 1"}, after: owner, holds: true},
		"the leader has lost them": {faults: []string{"1101 1130 bridge cut 0/1 leader"}, after: owner, holds: true},
		"they are back":            {faults: []string{"1090 1100 kill down 1"}, after: owner},
	})
	tryExcuses(t, NotBlinded, blindAfter(1600), map[string]excuse{
		"it went on without a third of them": {faults: []string{"1101 1130 kill down 1"}, after: owner},
	})
	tryExcuses(t, NotBlinded, blindAfter(500), map[string]excuse{
		"it did not wait":     {faults: []string{"1101 1130 kill down 1"}, after: owner},
		"they had taken JSON": {faults: []string{"1101 1130 kill down 1"}, after: both(owner, func(r *record.Record) { r.Duties[0].JSON = true }), holds: true},
	})
}

func TestAnIncompleteListMustHaveLackedAReport(t *testing.T) {
	incomplete := both(simulated(true, 1, 2), replace(`"complete":true`, `"complete":false`, record.AskLate))
	silence := func(collector string) func(*record.Record) {
		return reportsOf(func(r *record.Report) { r.Sent = r.Sent.Add(cutoff) }, collector)
	}
	withheld := silence("a")
	failover := []string{"1101 1130 kill down 0"}
	tryExcuses(t, NotHidden, func(t *told) { t.blind, t.undecided, t.degraded = []string{"off", "ok"}, []string{"ok"}, 2 }, map[string]excuse{
		"a failure alone":          {faults: failover, after: incomplete},
		"a missing report only":    {after: both(incomplete, withheld), holds: true},
		"with a replica long down": {faults: []string{"1000 1200 kill down 0"}, after: both(incomplete, both(withheld, silence("c"))), holds: true},
		"but all reported":         {faults: []string{"1000 1200 kill down 0"}, after: incomplete},
		"both":                     {faults: failover, after: both(incomplete, withheld), holds: true},
	})
}

func TestASetBeyondTheLongestBacklogMustAdmitTheFaultsThatItLost(t *testing.T) {
	incomplete, outage := replace(`"complete":true`, `"complete":false`, record.AskLate), []string{"1100.5 9860 kill down 0,1"}
	abandoned := func(t *told) {
		inDoubt(t)
		t.status, t.latency, t.seenAfter = "deferred", 8_760_000, 8760*time.Second
	}
	tryExcuses(t, NotHidden, abandoned, map[string]excuse{
		"it says so":  {faults: outage, after: incomplete, holds: true},
		"it does not": {faults: outage},
	})
}

func TestASeatThatWasNeverToldOfItsEpochGivesNoVerdict(t *testing.T) {
	flooded := func(r *record.Report) { r.Lines, r.P = []uint32{0, 2}, []float64{1e-12, 1e-12} }
	revoked := func(r *record.Record) {
		r.Duties = slices.DeleteFunc(r.Duties, func(d record.Duty) bool { return d.Collector == "c" })
	}
	tryExcuses(t, NotBlinded, func(t *told) { t.blind, t.degraded = []string{"off", "ok"}, 3 }, map[string]excuse{
		"the others agree": {after: both(simulated(true, 1, 2), revoked)},
		"they differ":      {after: both(both(simulated(true, 1, 2), revoked), reportsOf(flooded, "a")), holds: true},
	})
}

// With a's clear fault, the revoked seat would have made a majority.
func TestASeatThatWasNeverToldOfItsEpochRefutesNoFault(t *testing.T) {
	r := tellOfVictim(t, func(*told) {})
	r.Duties = slices.DeleteFunc(r.Duties, func(d record.Duty) bool { return d.Collector == "c" })
	reportsOf(func(r *record.Report) { r.Lines, r.P = []uint32{0, 2}, []float64{1e-12, 1e-12} }, "a")(r)
	found := Check(r, 100*time.Millisecond).Violations
	if !slices.ContainsFunc(found, func(v Violation) bool {
		return strings.Contains(v.Detail, "could have made ok a clear fault, and it reads as healthy")
	}) {
		t.Errorf("got %v", found)
	}
}

func TestALeaderThatIsCutFromTheMergersExcusesOnlyItsHandOver(t *testing.T) {
	r := story(func(int64, *told) {})
	r.Mergers = 7
	around(60, "cut 0/3,4,5,6,7,8,9 leader")(r)
	for after, want := range map[int64]bool{5: true, 15: false} {
		if at := r.Close(victim + after); newTimeline(r).split(at, at) != want {
			t.Errorf("after %d s, want it to count as a split: %v", after, want)
		}
	}
}

func TestARegionThatGoesDarkExcusesNoReportThatHadArrived(t *testing.T) {
	for after, want := range map[int64]bool{0: false, 3: true} {
		r := story(func(window int64, told *told) {
			if window == victim {
				inDoubt(told)
			}
		})
		r.Faults = append(r.Faults, record.Fault{Effect: record.Dark, Start: r.Close(victim + after), End: r.Close(victim + 5)})
		if result := Check(r, 100*time.Millisecond); result.Broke(NotHidden) != want {
			t.Errorf("dark after %d s: %v", after, result.Violations)
		}
	}
}

func TestASeatThatNeverHeardOfAMoveIsSilent(t *testing.T) {
	c, w := &checker{Record: story(func(int64, *told) {})}, &window{document: document{Number: victim, Epoch: 1}}
	e := &epoch{perLine: 3, duties: map[string]*record.Duty{}}
	e.add(&c.Duties[0])
	e.add(&c.Duties[1])
	reports := []record.Report{{Collector: "a", Epoch: 1}, {Collector: "b", Epoch: 1}}
	if c.halfSilent(w, e, reports) || !c.halfSilent(w, e, reports[:1]) {
		t.Error("of three seats, two must report")
	}
}

func TestOnlyASeatThatIsDarkMayNeverHearOfAMove(t *testing.T) {
	untold := func(r *record.Record) {
		inRegions(r)
		r.Tables = []record.Table{{Epoch: 1, PerLine: 3, Lines: 3, Committees: [][]string{{"a", "b", "c"}}}}
		r.Duties, r.Reports = r.Duties[:2], slices.DeleteFunc(r.Reports, func(r record.Report) bool { return r.Collector == "c" })
	}
	tryExcuses(t, Seated, nil, map[string]excuse{
		"it was running":    {after: untold},
		"it was dark":       {faults: []string{"900 never west dark"}, after: untold, holds: true},
		"another one was":   {faults: []string{"900 never east dark"}, after: untold},
		"it came back soon": {faults: []string{"900 1100 west dark"}, after: untold},
	})
}

// cutOff returns the faults that leave some collectors no aggregator for a span of seconds.
func cutOff(span string, collectors ...string) (faults []string) {
	for _, name := range collectors {
		faults = append(faults, span+" "+record.CutOff+name+" none")
	}
	return faults
}

func TestACollectorThatIsCutOffExcusesNoLostFault(t *testing.T) {
	tryExcuses(t, NotHidden, inDoubt, map[string]excuse{
		"until before the close": {faults: cutOff("1080 1095", "a")},
		"after it has reported":  {faults: cutOff("1108 1130", "a")},
		"throughout":             {faults: cutOff("1080 1130", "a")},
	})
}

func TestASlowLeaderExcusesNoDeferredList(t *testing.T) {
	tryExcuses(t, NotDeferred, func(t *told) { t.lateStatus = "deferred" }, map[string]excuse{
		"after the close":   {faults: []string{"1105 1150 impaired/slow-link slow 0 leader"}},
		"before its window": {faults: []string{"1099 1150 impaired/slow-link slow 0 leader"}},
		"a follower's link": {faults: []string{"1105 1150 impaired/slow-link slow 0"}},
		"the leader's disk": {faults: []string{"1105 1150 stalling-disk slow 0 leader"}},
	})
}

func TestABlindLineIsCountedIfMembersWithoutDataExcuseIt(t *testing.T) {
	r := tellOfVictim(t, func(t *told) { t.blind, t.degraded = []string{"off", "ok"}, 2 })
	simulated(true, 1, 2)(r)
	reportsOf(func(r *record.Report) { r.Lines, r.P, r.NoData = nil, nil, []uint32{2} }, "c")(r)
	if !Check(r, 100*time.Millisecond).Broke(NotBlinded) {
		t.Error("one member without data excuses it")
	}
	reportsOf(func(r *record.Report) { r.Lines, r.P = []uint32{0, 2}, []float64{1e-12, 1e-9} }, "a")(r)
	if result := Check(r, 100*time.Millisecond); result.Broke(NotBlinded) || result.Excused[Withheld] != 1 {
		t.Errorf("beside a weak p-value, it has the excuses %v, and %v", result.Excused, result.Violations)
	}
}
