package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestALineIsReportedOffThroughARestartWhateverItsProbesSay(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct{ row, up, off, cut string }{
		"a code":       {`onu,x=1 zxAnGponSrvOnuPhaseStatus=%s`, "4", "5", "2"},
		"a word":       {`onu,x=1 state="%s"`, "online", "dying-gasp", "los"},
		"a label":      {`onu_status,status=%s value=1`, "online", "dying-gasp", "los"},
		"a last cause": {`onu,x=1 hwGponDeviceOntControlRunStatus=%s`, "1,hwGponDeviceOntControlLastDownCause=13", "2,hwGponDeviceOntControlLastDownCause=13", "2,hwGponDeviceOntControlLastDownCause=2"},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, data, assignment(0, names(0, 1)))
				expect := func(state string, answers, alerting, off int) {
					t.Helper()
					rows := always(fmt.Sprintf(c.row, state), fmt.Sprint("ping,x=1 probe_success=", answers))
					b.send(12, rows)
					before := len(b.sent())
					a, blind := b.send(10, rows)
					offs := 0
					for _, report := range b.sent()[before:] {
						offs += len(report.Off)
					}
					if a != alerting || offs != off || blind != off {
						t.Errorf("%s: %d windows alerted, %d had no verdict and %d were off", state, a, blind, offs)
					}
				}
				b.send(25, always(fmt.Sprintf(c.row, c.up), "ping,x=1 probe_success=1"))
				expect(c.off, 0, 0, 10)
				b.stop()
				b = newBench(t, data, assignment(0, names(0, 1)))
				expect(c.off, 0, 0, 10)
				expect(c.up, 1, 0, 0)
				expect(c.cut, 0, 10, 0)
			})
		})
	}
}

// One ping a window takes several windows to be a clear fault. A line that is in doubt is blind meanwhile.
func TestALineThatIsBlindAsItsPingsStopSaysThatItsCauseIsAwaited(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const cutAt = 42
		b, second := newBench(t, "", assignment(0, names(0, 1))), 0
		host := &probeHost{Collector: b.Collector, series: map[string]*probeSeries{"L0": newProbeSeries("L0")}}
		rows := func(int) []string {
			second++
			cut := second > 10*cutAt
			if second%10 == 5 {
				pace := detect.Pace{Every: window, Since: window, Rested: window}
				host.Take([]probe.Result{{Line: "L0", Time: time.Now(), Lost: cut, Pace: pace}})
			}
			return pick(second%60 == 53, []string{fmt.Sprint("onu,x=1 zxAnGponSrvOnuPhaseStatus=", pick(cut, 5, 4))}, nil)
		}
		b.send(cutAt, rows)
		blind := 0
		for range 5 {
			b.send(1, rows)
			got, why := story(b.sent(), 0), b.reasons.find(b.sent()[len(b.sent())-1].Window, "L0")
			if got[len(got)-1] != '?' {
				continue
			}
			blind++
			if len(why) != 1 || why[0].Cause != wire.CauseAwaited || !why[0].Valid() {
				t.Errorf("after %s, it says %v", got, why)
			}
		}
		if blind == 0 {
			t.Errorf("the line was never blind: %s", story(b.sent(), 0))
		}
	})
}

func TestACollectorStatesItsPollOnlyWhileItWatchesALine(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, second := newBench(t, "", assignment(0, names(0, 1))), 0
		for _, step := range []struct {
			state   string
			windows int
			want    float64
		}{{"4", 80, 30}, {"5", 6, 30}, {"2", 6, 30}, {"4", 30, 30}, {"", 12, 0}} {
			b.send(step.windows, func(int) []string {
				second++
				return pick(second%30 == 3 && step.state != "", []string{"onu,x=1 zxAnGponSrvOnuPhaseStatus=" + step.state}, nil)
			})
			var got wire.Reason
			if why := b.reasons.find(wire.Now, wire.PollSubject+"L0"); len(why) > 0 {
				got = why[0].Rounded(2)
			}
			if got.Value != step.want {
				t.Errorf("in state %q it says %v", step.state, got)
			}
		}
	})
}
