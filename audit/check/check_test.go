package check

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The story has three collectors, of which c lies, and three aggregators. In each
// window the line "bad" has a clear fault, "off" has no data, and "ok" is normal.
const first, last, victim = 1000, 1249, 1100

type told struct {
	status          string
	latency         int64
	alerts, blind   []string
	undecided, late []string
	lateStatus      string
	incomplete      bool
	degraded        int
	seenAfter       time.Duration
	silent, missing bool // collector b sends nothing; no replica shows the window
	lost            bool // the chain goes on without it
}

func story(change func(window int64, t *told)) *record.Record {
	r := &record.Record{
		Header: record.Header{Cluster: "test", WindowMS: 1000, PerLine: 3, Aggregators: 3, Voters: 3},
		Span:   record.Span{First: first, Last: last}, Bodies: map[string]json.RawMessage{},
	}
	for _, name := range []string{"a", "b", "c"} {
		r.Duties = append(r.Duties, record.Duty{Collector: name, Lies: name == "c", Epoch: 1, Cut: 1e-3, Lines: []string{"bad", "off", "ok"}})
	}
	var previous digests
	for window := int64(first); window <= last; window++ {
		t := told{status: "published", lateStatus: "published", latency: 10, alerts: []string{"bad"}, blind: []string{"off"}, degraded: 1, seenAfter: 20 * time.Millisecond}
		change(window, &t)
		honest := record.Report{Collector: "a", Epoch: 1, Window: window, Sent: r.Close(window), Lines: []uint32{0}, P: []float64{1e-12}, NoData: []uint32{1}, Faulty: []uint32{0}}
		r.Reports = append(r.Reports, honest, record.Report{Collector: "c", Epoch: 1, Window: window, Sent: r.Close(window), Lines: []uint32{2}, P: []float64{0}})
		if honest.Collector = "b"; !t.silent {
			r.Reports = append(r.Reports, honest)
		}
		if next := show(r, window, previous, t); !t.lost {
			previous = next
		}
	}
	return r
}

// digests are those of the last record and the last late list.
type digests struct{ record, late string }

// spellOut returns the text that a digest covers after its heading, and the alerts as JSON has them.
func spellOut(alerting, lines []string) (text string, alerts []any) {
	for _, line := range alerting {
		text += fmt.Sprintf("%d %s 4096\n", len(line), line)
		alerts = append(alerts, map[string]any{"line": line, "e": 4096})
	}
	for _, line := range lines {
		text += fmt.Sprintf("%d %s\n", len(line), line)
	}
	return text, alerts
}

func show(r *record.Record, window int64, previous digests, t told) digests {
	text, alerts := spellOut(t.alerts, t.blind)
	text = fmt.Sprintf("quorvet-window/1 test %s\n%d 1 %s %d %d %d %d\n", previous.record, window, t.status, t.latency, len(t.alerts), len(t.blind), t.degraded) + text
	next := digests{fmt.Sprintf("%x", sha256.Sum256([]byte(text))), previous.late}
	text, late := spellOut(t.late, t.undecided)
	if t.undecided != nil {
		text = fmt.Sprintf("quorvet-late/1 test %s\n%d %s %t %d %d\n", previous.late, window, t.lateStatus, !t.incomplete, len(t.late), len(t.undecided)) + text
		next.late = fmt.Sprintf("%x", sha256.Sum256([]byte(text)))
	}
	for ask, body := range map[record.Ask]map[string]any{
		record.AskBlind:     {"window": window, "lines": t.blind},
		record.AskUndecided: {"window": window, "lines": t.undecided},
		record.AskSet: {
			"window": window, "epoch": 1, "alert_count": len(alerts), "blind_lines": len(t.blind), "undecided_lines": len(t.undecided),
			"degraded_lines": t.degraded, "alerts": alerts,
		},
		record.AskWindow: {
			"window": window, "start": time.Unix(window, 0), "end": time.Unix(window+1, 0), "status": t.status, "epoch": 1,
			"alert_count": len(alerts), "blind_lines": len(t.blind), "degraded_lines": t.degraded, "latency_ms": t.latency,
			"previous": previous.record, "digest": next.record, "alerts": alerts,
		},
		record.AskLate: {
			"window": window, "status": t.lateStatus, "complete": !t.incomplete, "alert_count": len(late), "previous": previous.late, "digest": next.late, "alerts": late,
		},
	} {
		sum, seen := fmt.Sprint(ask, window), r.Close(window).Add(t.seenAfter)
		r.Bodies[sum], _ = json.Marshal(body)
		for replica := range r.Aggregators {
			if !t.missing {
				r.Reads = append(r.Reads, record.Read{Replica: replica, Ask: ask, Window: window, Began: seen - 1, Ended: seen, Code: 200, Sum: sum, Final: true})
			}
		}
	}
	return next
}

// inDoubt leaves the clear fault undecided.
func inDoubt(t *told) {
	t.alerts, t.blind, t.undecided, t.degraded = nil, []string{"bad", "off"}, []string{"bad"}, 2
}

func deferred(t *told) { t.status, t.latency, t.seenAfter = "deferred", 16_000, 16*time.Second }

// around lists a fault from just before the victim's close.
func around(seconds int, what string) func(*record.Record) {
	return func(r *record.Record) {
		fault, _ := record.ParseFault(fmt.Sprint(victim, ".5 ", victim+seconds, ".5 fault ", what))
		r.Faults = append(r.Faults, fault)
	}
}

func readLater(read record.Read) func(*record.Record) {
	return func(r *record.Record) {
		read.Began, read.Ended = r.Close(victim+5), r.Close(victim+6)
		r.Reads = append(r.Reads, read)
	}
}

// replace edits the victim's answers to some asks.
func replace(old, text string, asks ...record.Ask) func(*record.Record) {
	return func(r *record.Record) {
		for _, ask := range asks {
			sum := fmt.Sprint(ask, victim)
			r.Bodies[sum] = []byte(strings.Replace(string(r.Bodies[sum]), old, text, 1))
		}
	}
}

func events(pages ...string) func(*record.Record) {
	return func(r *record.Record) {
		for i, items := range pages {
			r.Bodies[items] = fmt.Appendf(nil, `{"items":[%s],"last":%d}`, items, strings.Count(items, "seq"))
			r.EventReads = append(r.EventReads, record.Read{Began: record.Time(10 * i), Ended: record.Time(10*i + 1), Code: 200, Sum: items})
		}
	}
}

func TestEachBreachIsNamed(t *testing.T) {
	lengthy.Test(t)
	for name, c := range map[string]struct {
		tell  func(*told)
		after func(*record.Record)
		want  []Rule
	}{
		"a faithful cluster": {},
		"other bytes": {after: func(r *record.Record) {
			r.Bodies["other"] = fmt.Appendf(nil, `{"window":%d}`, victim)
			readLater(record.Read{Ask: record.AskWindow, Window: victim, Code: 200, Sum: "other"})(r)
		}, want: []Rule{SameBytes}},
		"a wrong digest":                     {after: replace(`"e":4096`, `"e":4095`, record.AskWindow, record.AskSet), want: []Rule{Chain}},
		"too much evidence":                  {after: replace(`"e":4096`, `"e":600000000000`, record.AskWindow, record.AskSet), want: []Rule{Chain, NotInvented}},
		"a window gone":                      {after: readLater(record.Read{Ask: record.AskWindow, Window: victim, Code: 410}), want: []Rule{Kept}},
		"a window forgotten":                 {after: readLater(record.Read{Ask: record.AskWindow, Window: victim, Code: 404}), want: []Rule{InOrder}},
		"latest goes back":                   {after: readLater(record.Read{Ask: record.AskLatest, Code: 200, Sum: fmt.Sprint("window", victim)}), want: []Rule{Latest}},
		"shown by a minority":                {after: around(2, "down 0,1"), want: []Rule{Majority}},
		"shown by one that hears a majority": {after: func(r *record.Record) { around(2, "down 0")(r); around(2, "mute 1/2")(r) }},
		"shown where nobody hears another":   {after: func(r *record.Record) { around(2, "down 0")(r); around(2, "cut 1/2")(r) }, want: []Rule{Majority}},
		"a missing window":                   {tell: func(t *told) { t.missing = true }, want: []Rule{Decided}},
		"early":                              {tell: func(t *told) { t.seenAfter = -time.Second }, want: []Rule{NotEarly, NotInvented, TrueLabel, BlindNamed}},
		"published late":                     {tell: func(t *told) { deferred(t); t.status = "published" }, want: []Rule{TrueLabel, NotHeld}},
		"read late":                          {tell: func(t *told) { t.seenAfter = 20 * time.Second }, want: []Rule{Readable, NotHeld}},
		"a false latency": {tell: func(t *told) { t.seenAfter = 20 * time.Second }, after: func(r *record.Record) {
			r.Reads = append(r.Reads, record.Read{Ask: record.AskSet, Window: victim, Began: r.Close(victim + 17), Ended: r.Close(victim + 18), Code: 404})
		}, want: []Rule{InOrder, TrueLabel, NotHeld}},
		"deferred for nothing": {tell: deferred, after: around(20, "cut 0/1,2"), want: []Rule{NotDeferred}},
		"deferred in an outage": {tell: deferred, after: func(r *record.Record) {
			r.Probes = []record.Probe{{Replica: 0, At: r.Close(victim)}, {Replica: 0, At: r.Close(victim + 9), Recovered: true}}
			around(9, "down 1")(r)
		}},
		"one liar's alert":         {tell: func(t *told) { t.alerts = []string{"bad", "ok"} }, want: []Rule{NotInvented}},
		"a report never sent":      {tell: func(t *told) { t.silent, t.degraded = true, 3 }, want: []Rule{NotInvented}},
		"a hidden fault":           {tell: func(t *told) { t.alerts = nil }, want: []Rule{NotHidden, BlindNamed}},
		"blind read as clear":      {tell: func(t *told) { t.blind = nil }, want: []Rule{BlindNamed}},
		"degraded not counted":     {tell: func(t *told) { t.silent, t.alerts = true, nil }, want: []Rule{BlindNamed}},
		"a set that differs":       {after: replace(`"e":4096`, `"e":4095`, record.AskSet), want: []Rule{SameBytes}},
		"a set forgotten":          {after: readLater(record.Read{Ask: record.AskSet, Window: victim, Code: 404}), want: []Rule{InOrder}},
		"a late list forgotten":    {after: readLater(record.Read{Ask: record.AskLate, Window: victim, Code: 404}), want: []Rule{InOrder}},
		"a late alert":             {tell: func(t *told) { inDoubt(t); t.late = []string{"bad"} }},
		"left undecided":           {tell: inDoubt, want: []Rule{NotHidden}},
		"late, and never in doubt": {tell: func(t *told) { inDoubt(t); t.late, t.undecided = []string{"bad"}, []string{"off"} }, want: []Rule{LateNamed, BlindNamed, NotBlinded}},
		"undecided, and not blind": {tell: func(t *told) { t.undecided = []string{"ok"} }, want: []Rule{BlindNamed}},
		"a weak late alert": {
			tell: func(t *told) { inDoubt(t); t.late = []string{"bad"} }, after: replace(`"e":4096`, `"e":40`, record.AskLate), want: []Rule{Chain, Admitted},
		},
		"a late list deferred":       {tell: func(t *told) { t.lateStatus = "deferred" }, want: []Rule{NotDeferred}},
		"a late list incomplete":     {after: replace(`"complete":true`, `"complete":false`, record.AskLate), want: []Rule{NotHidden}},
		"held up":                    {tell: func(t *told) { t.latency, t.seenAfter = 9800, 9800*time.Millisecond }, want: []Rule{NotHeld}},
		"published, with slow disks": {tell: func(t *told) { t.seenAfter = 18 * time.Second }, after: around(30, "slow 0,1"), want: []Rule{Readable}},
		"deferred, with slow disks":  {tell: deferred, after: around(30, "slow 0,1")},
		"blind for nothing":          {tell: func(t *told) { t.blind, t.degraded = []string{"off", "ok"}, 2 }, want: []Rule{NotBlinded}},
		"no recovery":                {after: func(r *record.Record) { r.Probes = []record.Probe{{At: r.Close(victim)}}; around(2, "down 0")(r) }, want: []Rule{Recovers}},
		"events that differ":         {after: events(`{"seq":1,"type":"opened"}`, `{"seq":1,"type":"merged"}`), want: []Rule{SameEvents}},
		"events with a gap":          {after: events(`{"seq":1},{"seq":3}`), want: []Rule{SameEvents}},
		"events lost":                {after: events(`{"seq":1},{"seq":2}`, `{"seq":1}`), want: []Rule{SameEvents}},
		"false alerts": {after: func(r *record.Record) {
			for i := range r.Reports[:3*13] { // 13 windows of 250
				r.Reports[i].Faulty = nil
			}
		}, want: []Rule{FalseAlerts}},
	} {
		t.Run(name, func(t *testing.T) {
			r := story(func(window int64, told *told) {
				if window == victim && c.tell != nil {
					c.tell(told)
				}
			})
			if c.after != nil {
				c.after(r)
			}
			expect(t, r, c.want...)
		})
	}
}

// expect wants exactly these rules broken.
func expect(t *testing.T, r *record.Record, want ...Rule) {
	t.Helper()
	violations := Check(r, 100*time.Millisecond).Violations
	var broken []Rule
	for _, v := range violations {
		broken = append(broken, v.Rule)
	}
	if slices.Sort(broken); !slices.Equal(slices.Compact(broken), want) {
		t.Errorf("want %q broken, got %v", want, violations)
	}
}

func TestImportsNothingOfTheProduct(t *testing.T) {
	listed, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	const audit = "github.com/quorvet/quorvet/audit/"
	if imports := strings.Fields(string(listed)); !slices.Equal(imports, []string{audit + "record", audit + "check"}) {
		t.Errorf("the checker imports %v", imports)
	}
}
