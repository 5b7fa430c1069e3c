package detect_test

import (
	"math"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A causePoller gives one metric's sample for each letter of a story, every so many windows. A letter that it lacks gives none.
type causePoller struct {
	metric string
	every  int
	values map[byte]detect.Sample
}

func polledAs(metric string, every int, letters string, values ...float64) causePoller {
	p := causePoller{metric, every, map[byte]detect.Sample{}}
	for i := range letters {
		p.values[letters[i]] = detect.Sample{Value: values[i]}
	}
	return p
}

// In a story, each letter is a minute in which the line is up (u), has no power (p), starts up (b), is cut (c) or loses pings upstream (x).
// Capitals are the same, with a last-down cause that is still that of a loss of power. A dash is a poller that has stopped.
var (
	ztePhase   = polledAs("zxAnGponSrvOnuPhaseStatus", 6, "upbcx", 4, 5, 1, 2, 4)
	huaweiUp   = polledAs("hwGponDeviceOntControlRunStatus", 6, "uUpPcC", 1, 1, 2, 2, 2, 2)
	huaweiWhy  = polledAs("hwGponDeviceOntControlLastDownCause", 6, "uUpPcC", 2, 13, 2, 13, 2, 13)
	quickPings = polledAs("probe_success", 1, "uUpPbcCxh", 1, 1, 0, 0, 0, 0, 0, 0, 0)
	slowLight  = polledAs("hwGponOntOpticalDdmRxPower", 18, "upb", -2000, math.MaxInt32, math.MaxInt32)
	hangUp     = causePoller{"Acct-Terminate-Cause", 6, map[byte]detect.Sample{'h': {Word: "User-Request"}}}
	wordedONU  = causePoller{"onu_status", 6, map[byte]detect.Sample{'u': {Word: "online"}, 'p': {Word: "dying-gasp"}, 'c': {Word: "LOS"}}}
)

// tellCauses returns a mark for each window of a story: healthy (.), blind (?), off (o), or an alert
// whose cause is the signal (S), is awaited (w) or is unknown (A). The story follows two hours of its first letter.
// Each letter begins three windows before a poll.
func tellCauses(story string, pollers ...causePoller) string {
	const warm, first = 720, 18_000_000
	d := detect.New(must.Get(detect.ParseConfig([]byte("version: 1"))), 10*time.Second)
	d.SetLines([]string{"L"})
	streams, marks := make([]detect.Stream, len(pollers)), []byte(nil)
	for w := range warm + 6*len(story) {
		for i, p := range pollers {
			s, sent := p.values[story[max(0, w-warm)/6]]
			streams[i].Metric = p.metric
			for n := 0; sent && w%p.every == 3%p.every && (n == 0 || p.every == 1 && n < 10); n++ {
				s.Time = time.Unix(int64(10*(first+w)+n), 0)
				d.Take(0, &streams[i], s)
			}
		}
		p, mark := d.Close(int64(first + w))[0], byte('.')
		switch {
		case d.Cause(0) == wire.PowerLost && math.IsNaN(p):
			mark = 'o'
		case math.IsNaN(p):
			mark = '?'
		case p < 1e-7:
			mark = map[wire.Cause]byte{"": 'A', wire.SignalLost: 'S', wire.CauseAwaited: 'w'}[d.AlertCause(0)]
		}
		marks = append(marks, mark)
	}
	return string(marks[warm:])
}

func TestALineIsOffForAsLongAsItsEquipmentSaysThatItHasNoPower(t *testing.T) {
	zte, huawei := []causePoller{ztePhase}, []causePoller{huaweiUp, huaweiWhy}
	for name, c := range map[string]struct {
		pollers     []causePoller
		story, want string
	}{
		"a dying gasp, and a start":             {zte, "uppbuu", `\.{9}o{18}\.+`},
		"a cut":                                 {zte, "uccu", `\.{9}S{12}\.+`},
		"a cut that shows as power returns":     {zte, "uppcc", `\.{9}o{12}S+`},
		"a reboot between two polls":            {zte, "ubu", `\.{9}w{6}\.+`},
		"it does not finish":                    {zte, "ubbb", `\.{9}w{6}A+`},
		"a last cause, and a poller that stops": {huawei, "U-----", `\.+\?+`},
		"a modem that never starts":             {zte, "upbbbbbbb", `\.{9}o{36}A+`},
		"off from the first sample":             {zte, "ppuu", `o{15}\?{6}\.+`},
		"its poller stops":                      {zte, "up-----", `\.{9}o{6,12}\?+`},
		"words, with no config":                 {[]causePoller{wordedONU}, "upucc", `\.{9}o{6}\.{6}S+`},
		"pings fail before the poll":            {[]causePoller{ztePhase, quickPings}, "uppbuu", `\.{6}w{3}o{18}\.+`},
		"pings fail after its link is back":     {[]causePoller{ztePhase, quickPings}, "uppxuuu", `\.{6}w{3}o{15}[?o]*\.+`},
		"pings fail though the link is up":      {[]causePoller{ztePhase, quickPings}, "uxxx", `\.{6}w{3}A+`},
		"its light is polled slowly":            {[]causePoller{ztePhase, slowLight}, "uppppppuuuuuuu", `\.{9}o{36}\.+`},
		"a last cause, while the line is up":    {huawei, "UUU", `\.+`},
		"it changes with the state":             {huawei, "uPPU", `\.{9}o{12}\.+`},
		"it lags the state":                     {huawei, "upPU", `\.{9}w{6}o{6}\.+`},
		"it was power last time too":            {huawei, "UPPU", `\.{9}w{6}o{6}\.+`},
		"it was power, and lags a cut":          {huawei, "UCcc", `\.{9}w{6}S+`},
		"it was power, and changes with one":    {huawei, "Uccc", `\.{9}S+`},
		"light and a last cause":                {[]causePoller{polledAs("hwGponOntOpticalDdmRxPower", 6, "uUP", -2000, -2000, math.MaxInt32), huaweiWhy}, "uPPPUUU", `\.{9}o{18}[?o]{0,6}\.+`},
		"rates that stop with a session":        {[]causePoller{polledAs("Actual-Data-Rate-Downstream", 6, "u", 1e8), hangUp}, "uhccccuuu", `\.+o+\?{0,6}\.+`},
		"a session ends at its user's word":     {[]causePoller{hangUp, quickPings}, "uhcccccccuu", `\.{6}A{3}o{45}[?o]*\.+`},
		"that is no cause of a later outage":    {[]causePoller{hangUp, quickPings}, "uhuuuuuuuucc", `\.{6}A{3}o{3}[?o]*\.+A{12}`},
		"a line with no causes awaits none":     {[]causePoller{huaweiUp, quickPings}, "ucc", `\.{6}A+`},
	} {
		if got := tellCauses(c.story, c.pollers...); !regexp.MustCompile("^" + c.want + "$").MatchString(got) {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

// A last-down cause keeps its value for months, and most are of power.
func TestAnOldLastCauseHidesNoFaultOfAModemThatHasPower(t *testing.T) {
	oldWhy, modemUp := polledAs(huaweiWhy.metric, 6, "UxP", 13, 13, 13), polledAs(huaweiUp.metric, 6, "UxP", 1, 1, 2)
	session := polledAs("ifOperStatus", 6, "Ux", 1, 2)
	lingering := polledAs("ifOperStatus", 6, "UPp", 1, 1, 2)
	for name, c := range map[string]struct {
		pollers     []causePoller
		story, want string
	}{
		"only pings fail":                    {[]causePoller{oldWhy, quickPings}, "Uxxxxx", `\.{6}w*A{18,}`},
		"pings failed before the first poll": {[]causePoller{oldWhy, quickPings}, "xxxUUUUUUUUUU", `\?{18}[?.]+\.{12}`},
		"pings fail just after it":           {[]causePoller{oldWhy, quickPings}, "-Uxxxx", `.{21}\?+`},
		"it changes just after it":           {[]causePoller{polledAs(huaweiWhy.metric, 6, "uP", 2, 13), quickPings}, "-uPPPP", `.{15}o+`},
		"another link fails":                 {[]causePoller{oldWhy, modemUp, session}, "Uxxxxxx", `\.{9}w+A{12,}`},
		"another link outlasts the power":    {[]causePoller{polledAs(huaweiWhy.metric, 6, "UPp", 13, 13, 13), polledAs(huaweiUp.metric, 6, "UPp", 1, 2, 2), lingering}, "UPPppp", `\.{9}w{12}o+`},
		"it failed before the first poll":    {[]causePoller{oldWhy, modemUp, session}, "xxx", `\?+`}, // That link has never worked.
		"pings and light fail":               {[]causePoller{oldWhy, quickPings, polledAs("hwGponOntOpticalDdmRxPower", 6, "UP", -2000, math.MaxInt32)}, "UPPP", `\.{6}w+o+`},
	} {
		if got := tellCauses(c.story, c.pollers...); !regexp.MustCompile("^" + c.want + "$").MatchString(got) {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

// A first poll stands for only a window, since its pace is not known.
func TestALastCauseDoesNotTurnALineOffBetweenItsFirstPolls(t *testing.T) {
	for _, polled := range []causePoller{huaweiUp, polledAs("hwGponOntOpticalDdmRxPower", 6, "U", -2000)} {
		if got := tellCauses("-UUUU", polled, huaweiWhy); strings.Contains(got, "o") {
			t.Errorf("%s: %s", polled.metric, got)
		}
	}
}

func TestCausesThatContradictTheirMetricAreRefused(t *testing.T) {
	for entry, want := range map[string]string{
		"{causes: {power: [5], signal: [5]}}":        "twice",
		"{healthy: [5], causes: {power: [5]}}":       "healthy",
		"{measures: decibels, causes: {power: [5]}}": "state or cause",
		"{measures: cause, on_change: true}":         "not tested",
		"{causes: {powr: [5]}}":                      "powr",
	} {
		if _, err := detect.ParseConfig([]byte("version: 1\nmetrics: {m: " + entry + "}")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", entry, err)
		}
	}
}

// Traps tell only of trouble, so no word ever shows which code of such a state is healthy.
func TestAWordForTroubleIsNotHealthyThoughNoLineHasSaidThatItIsUp(t *testing.T) {
	t.Parallel()
	words := causePoller{"onu_state", 1, map[byte]detect.Sample{'p': {Word: "dying-gasp"}, 'c': {Word: "los"}, 'd': {Word: "down"}, 'g': {Word: "good"}}}
	for story, want := range map[string]string{"pp": `o+`, "cc": `\?+`, "dd": `\?+`, "gcg": `\.{6}S{6}\.+`, "gpg": `\.{6}o{6}\.+`} {
		if got := tellCauses(story, words); !regexp.MustCompile("^" + want + "$").MatchString(got) {
			t.Errorf("%s reads %s, want %s", story, got, want)
		}
	}
}

// tellHeldUp returns the marks of a story in which each letter is a window with one poll. The polls of capital letters are held up, and come with the next.
// The line is up (u), has no power (p) or is cut (c). polls has each metric's sample for those three.
func tellHeldUp(story string, polls map[string][3]detect.Sample) string {
	const warm, first = 100, 18_000_000
	d := detect.New(must.Get(detect.ParseConfig([]byte("version: 1"))), 10*time.Second)
	d.SetLines([]string{"L"})
	story, streams, marks, sent := strings.Repeat("u", warm)+story, map[string]*detect.Stream{}, "", 0
	for metric := range polls {
		streams[metric] = &detect.Stream{Metric: metric}
	}
	for w := range story {
		for ; sent <= w && story[w] >= 'a'; sent++ {
			for metric, samples := range polls {
				s := samples[strings.IndexByte("upc", story[sent]|0x20)]
				s.Time = time.Unix(int64(10*(first+sent)+3), 0)
				d.Take(0, streams[metric], s)
			}
		}
		switch p := d.Close(int64(first + w))[0]; {
		case math.IsNaN(p):
			marks += "?"
		case p < 1e-7:
			marks += "A"
		default:
			marks += "."
		}
	}
	return marks[warm:]
}

func TestALossOfPowerIsNoFaultThoughItsEndComesInTheSameWindow(t *testing.T) {
	t.Parallel()
	link, light := [3]detect.Sample{{Value: 1}, {}, {}}, [3]detect.Sample{{Value: -19}, {Value: -40}, {Value: -40}}
	for name, polls := range map[string]map[string][3]detect.Sample{
		"a state": {"link_up": link, "rx_power_dbm": light, "onu_state": {{Word: "online"}, {Word: "dying-gasp"}, {Word: "los"}}},
		"a code":  {"link_up": link, "onu_state": {{Word: "good"}, {Word: "dying-gasp"}, {Word: "los"}}},
	} {
		for story, want := range map[string]string{"UPPPPPUuuuuu": `[.?]+`, "UPPPPPuUUuuu": `[.?]+`, "ppPPUuuuuu": `[.?]+`, "UCCCCCUuuuuu": `[.?]+A[.?]+`, "UPPUCCCccc": `[.?]+A{3}`} {
			if got := tellHeldUp(story, polls); !regexp.MustCompile("^" + want + "$").MatchString(got) {
				t.Errorf("by %s, %s reads %s, want %s", name, story, got, want)
			}
		}
	}
	lastCause := func(code float64) map[string][3]detect.Sample {
		return map[string][3]detect.Sample{huaweiUp.metric: {{Value: 1}, {Value: 2}, {Value: 2}}, huaweiWhy.metric: {{Value: code}, {Value: code}, {Value: code}}}
	}
	if power, signal := tellHeldUp("UPPPPPUuuuuu", lastCause(13)), tellHeldUp("UCCCCCUuuuuu", lastCause(2)); strings.Contains(power, "A") || !strings.Contains(signal, "A") {
		t.Errorf("by a last-down cause, a loss of power reads %s, and a cut %s", power, signal)
	}
}

func TestAWordForALossOfPowerHoldsBetweenItsPolls(t *testing.T) {
	t.Parallel()
	words := causePoller{"onu_state", 6, map[byte]detect.Sample{'p': {Word: "dying-gasp"}, 'g': {Word: "good"}}}
	errors := polledAs("ifInErrors", 1, "pg", 0, 0)
	for story, want := range map[string]string{"ppp": `o+`, "gpppgg": `\.{9}o{18}\.+`} {
		if got := tellCauses(story, words, errors); !regexp.MustCompile("^" + want + "$").MatchString(got) {
			t.Errorf("%s reads %s, want %s", story, got, want)
		}
	}
	if got := tellCauses("gpppgg", words, polledAs("probe_success", 1, "pg", 0, 1)); !regexp.MustCompile(`^\.{6}A{3}o{18}\.+$`).MatchString(got) {
		t.Errorf("a line that answers before its state is polled again reads %s", got)
	}
}

// A trap is never taken back, and a status may be that of the last outage.
func TestAWordForALossOfPowerExcusesNoFaultOnceItsLineHasWorked(t *testing.T) {
	t.Parallel()
	gasp := detect.Sample{Word: "dying-gasp"}
	trap := causePoller{"onu_state", 6, map[byte]detect.Sample{'p': gasp}}
	if got := tellCauses("up"+strings.Repeat("u", 60)+"puuuccu", trap, quickPings)[6*62:]; !regexp.MustCompile(`^A{3}o+[.?]+A{12}[.?]+$`).MatchString(got) {
		t.Errorf("after a trap, a cut reads %s", got)
	}
	last := causePoller{"last_down_state", 6, map[byte]detect.Sample{'u': gasp, 'c': gasp}}
	if got := tellCauses("uuccu", last, quickPings); !regexp.MustCompile(`^[.?]+A{12}[.?]+$`).MatchString(got) {
		t.Errorf("beside an old word, a cut reads %s", got)
	}
}

// A verdict on a backlog stands until the next is due, as when a relay comes back and then stops again.
func TestALossOfPowerInABacklogIsNoFaultWhileNoMoreSamplesCome(t *testing.T) {
	t.Parallel()
	polls := map[string][3]detect.Sample{
		"link_up":      {{Value: 1}, {}, {}},
		"rx_power_dbm": {{Value: -19}, {Value: -40}, {Value: -40}},
		"onu_state":    {{Word: "online"}, {Word: "dying-gasp"}, {Word: "los"}},
	}
	const twoBacklogs = "PPPPPPPPpPPPPPPPPPPPPPPPu"
	for story, want := range map[string]string{
		"pPPPPPPPPPPPPPPPuUUUUUUUUUuuuu": `[.?]+\.`,
		twoBacklogs + "UUUUUUUUUuuuu":    `[.?]+\.`,
		twoBacklogs + "ccc":              `[.?]+A{3}`,
		twoBacklogs + "UUCCccc":          `[.?]+A{3}`,
	} {
		if got := tellHeldUp(story, polls); !regexp.MustCompile("^" + want + "$").MatchString(got) {
			t.Errorf("%s reads %s, want %s", story, got, want)
		}
	}
}

func TestAWordForALossOfPowerHidesNoFaultOfALineThatGoesOnWorking(t *testing.T) {
	t.Parallel()
	gasp := detect.Sample{Word: "dying-gasp"}
	// Its margin has a little noise from one minute to the next, and then collapses.
	margin := polledAs("snr_margin_db", 6, "uabF", 15, 15.1, 14.9, 4)
	for name, pollers := range map[string][]causePoller{
		"it had no word before": {margin, {"alarm_state", 6, map[byte]detect.Sample{'a': gasp, 'b': gasp, 'F': gasp}}},
		"it had another":        {margin, polledAs("probe_success", 1, "uabF", 1, 1, 1, 1), {"alarm_state", 6, map[byte]detect.Sample{'u': {Word: "none"}, 'a': gasp, 'b': gasp, 'F': gasp}}},
	} {
		if got := tellCauses("uababababFFFFFF", pollers...); !strings.HasSuffix(got, "AAAAAA") || strings.Contains(got[6*8:], "o") {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestAnOldLastCauseHidesNoShortOutageOfAnotherLink(t *testing.T) {
	t.Parallel()
	polls := map[string][3]detect.Sample{
		huaweiUp.metric: {{Value: 1}, {Value: 1}, {Value: 1}}, huaweiWhy.metric: {{Value: 13}, {Value: 13}, {Value: 13}}, "ifOperStatus": {{Value: 1}, {Value: 2}, {Value: 2}},
	}
	if got := tellHeldUp("UCCCUuuu", polls); !strings.Contains(got, "A") {
		t.Errorf("it reads %s", got)
	}
}

func TestAFailedQueryIsALostPoll(t *testing.T) {
	t.Parallel()
	status, why := polledAs(huaweiUp.metric, 6, "UPfF", 1, 2, -1, -1), polledAs(huaweiWhy.metric, 6, "UPfF", 13, 13, -1, 13)
	for story, want := range map[string]string{"UfUU": `\.+\?+\.+`, "UFFU": `\.+\?+\.+`, "UPPfPP": `\.+w+o+\?+o+`} {
		if got := tellCauses(story, status, why); !regexp.MustCompile("^" + want + "$").MatchString(got) {
			t.Errorf("%s reads %s, want %s", story, got, want)
		}
	}
	if got := tellCauses("uffuu", polledAs("ifOperStatus", 6, "uf", 1, 4)); !regexp.MustCompile(`^\.+\?+\.+$`).MatchString(got) {
		t.Errorf("an interface whose state is unknown reads %s", got)
	}
}

func TestAWordSaysAsMuchWithItsNumber(t *testing.T) {
	t.Parallel()
	numbered := causePoller{"zxGponOntPhaseState", 6, map[byte]detect.Sample{'u': {Word: "working(3)"}, 'p': {Word: "dyinggasp(4)"}, 'c': {Word: "los(1)"}, 'b': {Word: "syncMib(1)"}}}
	for story, want := range map[string]string{"uppuu": `\.{9}o{12}\.+`, "uccu": `\.{9}S{12}\.+`, "ubbu": `\.{9}A{12}\.+`, "ccuuu": `\?+\.+`} {
		if got := tellCauses(story, numbered); !regexp.MustCompile("^" + want + "$").MatchString(got) {
			t.Errorf("%s reads %s, want %s", story, got, want)
		}
	}
}

func TestTheFactsOfALinesLastOutageAreNoFault(t *testing.T) {
	t.Parallel()
	for _, metric := range []string{"zte_onu_last_down_duration_seconds", "onuAuthInfo2DeregReason", "ont_last_offline_reason"} {
		if got := tellCauses("uppUUUUUU", polledAs(ztePhase.metric, 6, "upU", 4, 5, 4), polledAs(metric, 6, "upU", 122, 122, 1170)); strings.ContainsAny(got, "A?") {
			t.Errorf("with %s, a power cut reads %s", metric, got)
		}
	}
}

func TestNoReadingIsUnknownOnlyWhileAStateShowsTheLineUp(t *testing.T) {
	t.Parallel()
	light := func(every int) causePoller {
		return polledAs(slowLight.metric, every, "unc", -2000, math.MaxInt32, math.MaxInt32)
	}
	state := func(every int) causePoller { return polledAs(huaweiUp.metric, every, "unc", 1, 1, 2) }
	for name, c := range map[string]struct {
		pollers     []causePoller
		story, want string
	}{
		"its state is up":         {[]causePoller{light(6), state(6)}, "unnnnnnuu", `\.+\?+\.+`},
		"it has no state":         {[]causePoller{light(6)}, "unnnnnn", `[.?]+A+`},
		"its state is far slower": {[]causePoller{light(2), state(30)}, "ucccc", `[.?]{6,10}A+`},
		"ZTE's code at the OLT":   {[]causePoller{polledAs("zxAnPonRxOpticalPower", 6, "uc", -20000, 65535000)}, "uccc", `[.?]+A+`},
	} {
		if got := tellCauses(c.story, c.pollers...); !regexp.MustCompile("^" + c.want + "$").MatchString(got) {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

// Light is polled far more slowly than a state, and must not hold a line's alert until then.
func TestAnAlertForACutEndsWithItsStateThoughItsLightIsPolledLater(t *testing.T) {
	t.Parallel()
	light := polledAs(slowLight.metric, 30, "uc", -2000, math.MaxInt32)
	for name, pollers := range map[string][]causePoller{"with a cause": {light, huaweiUp, huaweiWhy}, "without": {light, huaweiUp}} {
		if got := tellCauses("ucccccccccccccccuuuuuuuuuu", pollers...); !regexp.MustCompile(`^\.{9}[wSA]{90}\.+$`).MatchString(got) {
			t.Errorf("%s: %s", name, got)
		}
	}
}
