package collector

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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

// The shelf, which keeps such a fault's baseline, is not saved.
func TestKnownIssueAFaultThatAConfigHidesAcrossARestartIsLearntAsNormal(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const well, faulty = " snr=30.5,link_up=1", " snr=10.5,link_up=1"
		b := newBenchWith(t, data, assignment(0, names(0, mixedLines)), nil)
		b.feedFields(60, well, well)
		b.feedFields(10, well, faulty)
		b.wantLast(l3, nil)
		b.takeMetricConfig("metrics: {m_snr: {ignore: true}}")
		b.feedFields(10, well, faulty)
		b.stop()
		b = newBenchWith(t, data, assignment(0, names(0, mixedLines)), nil)
		b.takeMetricConfig("")
		last := b.feedFields(60, well, faulty)[59]
		knownbug.Shows(t, !slices.Contains(last.Lines, 3), "after the undo, the last report is %+v", last)
	})
}

// A poller's labels are kept only as a hash, so the series begin again, and the cluster goes on blaming the old ones.
func TestKnownIssueNamingAPollersLabelLeavesARepairedLineBlind(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const well, faulty = ",agent=j snr=30.5", ",agent=j snr=10.5"
		b := newMixedFeed(t)
		b.feedFields(60, well, well)
		b.feedFields(10, well, faulty)
		b.blameL3()
		b.takeMetricConfig("labels: [agent]")
		wantStory(t, b.feedFields(40, well, faulty), 3, `[A?]+A`)
		last := b.feedFields(60, well, well)[59]
		knownbug.Shows(t, slices.Contains(last.NoData, 3), "after the repair, the last report is %+v", last)
	})
}
