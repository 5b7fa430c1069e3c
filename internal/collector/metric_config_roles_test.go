package collector

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// feedFields sends some tags and fields for L3, and others for the other lines. It returns the reports of so many windows.
func (b *bench) feedFields(windows int, others, own string) []wire.Report {
	before := len(b.sent())
	for range 3 * windows {
		var rows strings.Builder
		for line := range mixedLines {
			fmt.Fprintf(&rows, "m,line=L%d%s\n", line, map[bool]string{false: others, true: own}[line == 3])
		}
		b.write("%s", rows.String())
		time.Sleep(window / 3)
	}
	return b.sent()[before:]
}

// blameL3 has the cluster store what the collector offers, and find L3 faulty.
func (b *bench) blameL3() {
	for _, line := range b.everyLine() {
		b.store([]uint32{line}, b.offered(line))
	}
	b.answering(b.offered(3)...)
	b.tell(troubleOf(l3, nil))
}

// A state or a probe needs no baseline, so it had none to be tested against once its config was gone.
func TestAFaultOutlastsTheConfigThatSaidWhatIsHealthy(t *testing.T) {
	lengthy.Test(t)
	type change struct{ well, faulty, from, to string }
	eachCase(t, map[string]change{
		"a code":         {"onu_state=5", "onu_state=2", "healthy: [5]", ""},
		"the second":     {"onu_state=6", "onu_state=2", "healthy: [5, 6]", ""},
		"a code of 0":    {"thing=0", "thing=1", "healthy: [0]", ""},
		"a word":         {`onu_state="O5"`, `onu_state="O2"`, "healthy: [5]", ""},
		"own words":      {`onu_state="fine"`, `onu_state="sick"`, "healthy: [5], states: {fine: 5, sick: 2}", ""},
		"coded words":    {`onu_state="fine"`, `onu_state="sick"`, "", "measures: code, states: {fine: 5, sick: 2}"},
		"a link":         {"thing=1", "thing=0", "measures: state", ""},
		"a link as code": {"link_up=1", "link_up=0", "", "measures: code"},
		"a probe":        {"thing=1", "thing=0", "measures: success", ""},
		"a loss":         {"thing=0", "thing=40", "measures: loss, scale: 0.01", ""},
	}, func(t *testing.T, _ string, c change) {
		b, well, faulty := newMixedFeed(t), " "+c.well, " "+c.faulty
		set := func(entry string) {
			if metric, _, _ := strings.Cut(c.well, "="); entry != "" {
				entry = fmt.Sprintf("metrics: {m_%s: {%s}}", metric, entry)
			}
			b.takeMetricConfig(entry)
		}
		set(c.from)
		b.feedFields(60, well, well)
		b.feedFields(10, well, faulty)
		b.blameL3()
		for _, entry := range []string{c.to, c.from, c.to} {
			set(entry)
			reports := b.feedFields(40, well, faulty)
			wantStory(t, reports, 3, `\??A+`)
			wantStory(t, reports, 4, `\?{0,20}\.+`)
		}
		wantStory(t, b.feedFields(60, well, well), 3, `\?*\.+`)
	})
}

func TestAFaultOutlastsARestartWithoutTheConfigThatSaidWhatIsHealthy(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]string{"one code": "[6]", "two": "[5, 6]"}, func(t *testing.T, data, healthy string) {
		const well, faulty = " onu_state=6", " onu_state=2"
		b := newBenchWith(t, data, assignment(0, names(0, mixedLines)), nil)
		b.takeMetricConfig("metrics: {m_onu_state: {healthy: " + healthy + "}}")
		b.feedFields(60, well, well)
		b.feedFields(10, well, faulty)
		stored := b.offered(3)
		b.stop()
		must.Do(os.Remove(filepath.Join(data, metricConfigFile)))
		b = newBenchWith(t, data, assignment(0, names(0, mixedLines)), nil)
		b.answering(stored...)
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.feedFields(40, well, faulty), 3, `\??A+`)
		wantStory(t, b.feedFields(60, well, well), 3, `\?*\.+`)
	})
}

// Each change also makes a series learn afresh, so the line is being held against its anchors, which have the old labels.
func TestAFaultEndsWithItsRepairAfterAConfigHasRelabelledItsSeries(t *testing.T) {
	const state, label = "metrics: {m_onu_state: {healthy: [5]}}\n", "labels: [card]"
	type change struct{ tags, from, to string }
	eachCase(t, map[string]change{
		"a label goes":        {",card=a", state + label, ""},
		"another label comes": {",card=a,ifName=dsl0", state, label},
	}, func(t *testing.T, _ string, c change) {
		b, well, faulty := newMixedFeed(t), c.tags+" snr=30.5,onu_state=5", c.tags+" snr=10.5,onu_state=5"
		b.takeMetricConfig(c.from)
		b.feedFields(60, well, well)
		b.feedFields(10, well, faulty)
		b.blameL3()
		b.takeMetricConfig(c.to)
		wantStory(t, b.feedFields(40, well, faulty), 3, `A+`)
		wantStory(t, b.feedFields(60, well, well), 3, `\?*\.+`)
	})
}

// restartUnder stops the collector, and starts it with a config that it has not run under, as an edit of --config does.
func (b *bench) restartUnder(data, config string) *bench {
	b.stop()
	must.Do(os.WriteFile(filepath.Join(data, metricConfigFile), []byte(config), 0o600))
	return newBenchWith(b.t, data, assignment(0, names(0, mixedLines)), nil)
}

func TestAFaultThatAConfigHidesAcrossARestartAlertsAgain(t *testing.T) {
	lengthy.Test(t)
	type mistake struct {
		config                  string
		setLive, undoLive, ends bool
	}
	cases := map[string]mistake{}
	for _, entry := range []string{"ignore: true", "tolerance: 25", "bad: high", "kind: counter, bad: high"} {
		for i := range 8 {
			c := mistake{"metrics: {m_snr: {" + entry + "}}", i&1 != 0, i&2 != 0, i&4 != 0}
			cases[fmt.Sprint(c)] = c
		}
	}
	eachCase(t, cases, func(t *testing.T, data string, c mistake) {
		const well, faulty = " snr=30.5,link_up=1", " snr=10.5,link_up=1"
		b := newBenchWith(t, data, assignment(0, names(0, mixedLines)), nil)
		b.feedFields(60, well, well)
		b.feedFields(10, well, faulty)
		b.wantLast(l3, nil)
		if c.setLive {
			b.takeMetricConfig(c.config)
			b.feedFields(10, well, faulty)
		}
		b = b.restartUnder(data, c.config)
		b.feedFields(40, well, faulty)
		own, want := faulty, `\??A+`
		if c.ends {
			own, want = well, `\?*\.+`
		}
		b.feedFields(10, well, own)
		if c.undoLive {
			b = b.restartUnder(data, c.config)
			b.takeMetricConfig("")
		} else {
			b = b.restartUnder(data, "")
		}
		reports := b.feedFields(60, well, own)
		wantStory(t, reports, 3, want)
		wantStory(t, reports, 4, `\?*\.+`)
		wantStory(t, b.feedFields(60, well, well), 3, `\?*\.+`)
	})
}

func TestARestartThatGivesWordsOtherCodesRaisesNoAlertAndLosesNone(t *testing.T) {
	lengthy.Test(t)
	const none, some, others = "", ", states: {fine: 5, sick: 2}", ", states: {fine: 2, sick: 5}"
	type change struct{ well, faulty, from, to string }
	eachCase(t, map[string]change{
		"removed":         {`"fine"`, `"sick"`, some, none},
		"added":           {`"fine"`, `"sick"`, none, some},
		"swapped":         {`"fine"`, `"sick"`, some, others},
		"sent as numbers": {"5", "2", some, none},
	}, func(t *testing.T, data string, c change) {
		const config = "metrics: {m_onu_state: {measures: code%s}}"
		b, well, faulty := newBenchWith(t, data, assignment(0, names(0, mixedLines)), nil), " onu_state="+c.well, " onu_state="+c.faulty
		b.takeMetricConfig(fmt.Sprintf(config, c.from))
		b.feedFields(60, well, well)
		b.feedFields(10, well, faulty)
		stored := b.offered(3)
		b = b.restartUnder(data, fmt.Sprintf(config, c.to))
		b.answering(stored...)
		b.tell(troubleOf(l3, nil))
		reports := b.feedFields(40, well, faulty)
		wantStory(t, reports, 3, `\??A+`)
		wantStory(t, reports, 4, `\??\.+`)
		wantStory(t, b.feedFields(60, well, well), 3, `\?*\.+`)
	})
}

func TestAFaultEndsWithItsRepairAfterAConfigHasNamedAPollersLabel(t *testing.T) {
	lengthy.Test(t)
	type change struct{ tags, restart string }
	cases := map[string]change{}
	for _, tags := range []string{",agent=j", ",agent=j,job=k,ifName=dsl0,card=a"} {
		for _, restart := range []string{"never", "at the change", "later"} {
			cases[tags+" "+restart] = change{tags, restart}
		}
	}
	eachCase(t, cases, func(t *testing.T, data string, c change) {
		const config = "labels: [agent]"
		b, well, faulty := newBenchWith(t, data, assignment(0, names(0, mixedLines)), nil), c.tags+" snr=30.5", c.tags+" snr=10.5"
		b.feedFields(60, well, well)
		b.feedFields(10, well, faulty)
		b.blameL3()
		stored := b.offered(3)
		if c.restart != "at the change" {
			b.takeMetricConfig(config)
			wantStory(t, b.feedFields(5, well, faulty), 3, `A+`)
		}
		if c.restart != "never" {
			b = b.restartUnder(data, config)
			b.answering(stored...)
			b.tell(troubleOf(l3, nil))
		}
		reports := b.feedFields(40, well, faulty)
		wantStory(t, reports, 3, `\??A+`)
		wantStory(t, reports, 4, `\??\.+`)
		wantStory(t, b.feedFields(60, well, well), 3, `\?*\.+`)
	})
}

// The series stays with the poller that fed it. The other's is new, and learns the fault as its level.
func TestARepairIsHealthyAfterTwoPollersWerePartedDuringTheFault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const well, faulty = ",agent=j heat=40.5", ",agent=j heat=90.5\nm,line=L3,agent=k heat=90.5"
		const repaired = well + "\nm,line=L3,agent=k heat=40.5"
		b := newMixedFeed(t)
		b.feedFields(60, well, repaired)
		b.feedFields(10, well, faulty)
		b.blameL3()
		b.takeMetricConfig("labels: [agent]")
		wantStory(t, b.feedFields(40, well, faulty), 3, `A+`)
		wantStory(t, b.feedFields(60, well, repaired), 3, `\?*\.+`)
		wantStory(t, b.feedFields(20, well, faulty), 3, `.?A+`)
	})
}
