package detect_test

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func newOldCauses(baselines []byte) *detect.Detector {
	d := detect.New(must.Get(detect.ParseConfig([]byte("version: 1"))), 10*time.Second)
	if baselines != nil {
		must.Do(d.Load(baselines))
	}
	d.SetLines([]string{"hung up", "dark since", "upstream", "unplugged"})
	return d
}

// pollOldCauses returns each line's marks in some windows. All four are down from window 380 on.
// The second hung up long before. The last two have a last-down cause of power throughout, and only the last has lost it.
func pollOldCauses(d *detect.Detector, from, to int) []string {
	marks := make([]string, 4)
	for w := from; w < to; w++ {
		send := func(line int, metric string, value float64, due bool) {
			if due {
				d.Take(line, &detect.Stream{Metric: metric}, detect.Sample{Time: time.Unix(int64(1_800_000_003+10*w), 0), Value: value})
			}
		}
		state := 1 + float64(w/380)
		send(0, "link_up", state, true)
		send(0, "Acct-Terminate-Cause", 1, w == 380)
		send(1, "rx_power_dbm", -20+float64(w%3)/10, w < 380)
		send(1, "Acct-Terminate-Cause", 1, w == 300)
		send(2, "link_up", state, true)
		send(2, "hwGponDeviceOntControlRunStatus", 1, w%6 == 3)
		send(3, "hwGponDeviceOntControlRunStatus", state, w%6 == 3)
		for _, line := range []int{2, 3} {
			send(line, "hwGponDeviceOntControlLastDownCause", 13, w%6 == 3)
		}
		for line, p := range d.Close(int64(180_000_000 + w)) {
			switch {
			case d.Cause(line) == wire.PowerLost:
				marks[line] += "o"
			case math.IsNaN(p):
				marks[line] += "?"
			case p < 1e-7:
				marks[line] += "A"
			default:
				marks[line] += "."
			}
		}
	}
	return marks
}

// Version 11 saved no downtimes. Its file was written after 400 windows.
func TestARestartOrAnUpgradeNeitherLosesACauseNorRevivesOne(t *testing.T) {
	t.Parallel()
	running := newOldCauses(nil)
	pollOldCauses(running, 0, 400)
	var saved strings.Builder
	must.Do(running.Save(&saved))
	want := []string{strings.Repeat("o", 40), strings.Repeat("?", 40), strings.Repeat("A", 40), strings.Repeat("o", 40)}
	for name, baselines := range map[string][]byte{"a restart": []byte(saved.String()), "an upgrade": must.Get(os.ReadFile("testdata/b0b2f29c-causes.baselines"))} {
		if got := pollOldCauses(newOldCauses(baselines), 400, 440); !slices.Equal(got, want) {
			t.Errorf("after %s, the lines read %q", name, got)
		}
	}
}
