package collector

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// labelledRows gives, for each line, what its poller sends at some second of the bubble's time, with or without its fault.
var labelledRows = []func(second int64, up bool) []string{
	func(_ int64, up bool) []string { return []string{link(1, "dsl0", pick(up, 1, 2))} },
	func(_ int64, up bool) []string {
		return []string{link(1, "lan0", 1), link(2, "wan0", pick(up, 1, 2)), link(3, "lan1", 2)}
	},
	func(second int64, up bool) []string {
		return []string{fmt.Sprint("dsl,way=down snr=", 28+float64(second%3)/10), fmt.Sprint("dsl,way=up snr=", pick(up, 18.0, 6)+float64(second%3)/10)}
	},
	func(_ int64, up bool) []string { return []string{job("data", 1), job("voice", pick(up, 1, 0))} },
	func(_ int64, up bool) []string {
		return []string{fmt.Sprint("probe,job=lines,replica=a success=", pick(up, 1, 0)), fmt.Sprint("probe,job=lines,replica=b success=", pick(up, 1, 0))}
	},
	func(_ int64, up bool) []string { return []string{stateRow("wan0", up)} },
	func(_ int64, up bool) []string {
		return states(pick(up, "up", "down"), []string{"a"}, "down", "testing", "up")
	},
	func(_ int64, up bool) []string {
		return []string{fmt.Sprint("cm,x=1 docsIf3CmStatusValue=", pick(up, 12, 3))}
	},
	func(second int64, up bool) []string {
		return []string{fmt.Sprint("dsl,ifIndex=4 adslAturCurrSnrMgn=", pick[int64](up, 120, 20)+second%3)}
	},
	func(_ int64, up bool) []string {
		return []string{fmt.Sprint("ping,url=x loss_percent=", pick(up, 0, 100))}
	},
	func(second int64, up bool) []string {
		return []string{fmt.Sprint("dsl,x=1 xdsl2PMChCurr15MCodingViolations=", (1+second%3)*pick[int64](up, 1, 500))}
	},
	func(_ int64, up bool) []string { return []string{netResponse("a", "x", pick(up, 0, 1))} },
}

// sendLabelled polls each line of labelledRows once a second, and returns the reports made meanwhile.
func (b *bench) sendLabelled(windows int, up bool) []wire.Report {
	from := len(b.sent())
	for range 10 * windows {
		var text strings.Builder
		for line, rows := range labelledRows {
			for _, row := range rows(time.Now().Unix(), up) {
				measurement, rest, _ := strings.Cut(row, ",")
				fmt.Fprintf(&text, "%s,line=L%d,%s %d\n", measurement, line, rest, time.Now().UnixMilli())
			}
		}
		b.write("%s", text.String())
		time.Sleep(time.Second)
	}
	return b.sent()[from:]
}

// The folder is what 0.4.0 left after 60 windows of these rows, and 10 of their faults. Never change it.
func TestFaultsOfLabelledSeriesSurviveAnUpgrade(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, downtime := range []time.Duration{0, time.Hour} {
		data := t.TempDir()
		must.Do(os.CopyFS(data, os.DirFS("testdata/0.4.0-labelled")))
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(702*time.Second + downtime)
			for range 2 { // The second start reads what this version has saved.
				b := newBench(t, data, assignment(0, names(0, len(labelledRows))))
				faulty := b.sendLabelled(30, false)
				for line := range uint32(len(labelledRows)) {
					if got := story(faulty, line); strings.Trim(got, "A") != "" {
						t.Errorf("after %v, line %d reads %s", downtime, line, got)
					}
				}
				b.stop()
			}
			repaired := newBench(t, data, assignment(0, names(0, len(labelledRows)))).sendLabelled(50, true)
			for line := range uint32(len(labelledRows)) {
				wantStory(t, repaired, line, `A{0,3}[.?]{0,30}\.+`)
			}
		})
	}
}

// That release tested the two jobs of line 3 apart, and only one was faulty. The changelog has operators declare such a label.
func TestSeriesThatAreDeclaredReplicasInAnUpgradeBecomeOne(t *testing.T) {
	t.Parallel()
	d := detect.New(detect.Config{Replicas: []string{"job"}}, window)
	must.Do(d.Load(must.Get(os.ReadFile("testdata/0.4.0-labelled/baselines"))))
	streams := []*detect.Stream{{Metric: "probe_success", Labels: "job=data"}, {Metric: "probe_success", Labels: "job=voice"}}
	var p float64
	for second := range 100 * time.Duration(10) {
		now := time.Date(2000, 1, 1, 1, 0, 0, 0, time.UTC).Add(second * time.Second)
		for _, st := range streams {
			d.Take(3, st, detect.Sample{Time: now, Value: 1, Arrived: second * time.Second})
		}
		if second%10 == 9 {
			p = d.Close(now.UnixNano() / int64(window))[3]
		}
	}
	if p != 1 {
		t.Errorf("a line that answers has p = %g: %s", p, d.WhyBlind(3))
	}
}
