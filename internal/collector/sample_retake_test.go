package collector

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// They are all taken again before the first is written, so some find no room. A second crash must not lose those.
func TestACrashedRunsFilesStayUntilTheirReportIfTheyCannotAllBeWrittenAgain(t *testing.T) {
	lengthy.Test(t)
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const leastBytes = 8 // of a value that is no short decimal
		a, confirmed := assignment(0, names(0, 1)), mostUnwritten/leastBytes+1
		crashed, itsFiles := newBareLog(data)
		series := &feed.Series{Subject: &feed.Subject{Line: "L0"}, Name: &feed.Name{Metric: "noise_db"}}
		for i := range confirmed {
			crashed.add(new(feed.Receipt), loggedRun{a.Schedule().At(time.Now()), time.Now().UnixNano(), []feed.Sample{{Series: series, Value: math.Pi + float64(i)}}})
			if i%100_000 == 0 || i == confirmed-1 {
				must.Do(crashed.write(itsFiles))
			}
		}
		crashed.close()

		files := func() []string { return must.Get(filepath.Glob(filepath.Join(crashed.dir, "*"))) }
		left := files()
		newBench(t, data, a)
		logged := map[float64]bool{}
		for _, path := range files() {
			readSamples(path, func(samples []feed.Sample) {
				for _, s := range samples {
					logged[s.Value] = true
				}
			})
		}
		if len(logged) != confirmed {
			t.Errorf("the log has %d of %d samples", len(logged), confirmed)
		}
		time.Sleep(2 * window)
		for _, path := range left {
			if _, err := os.Stat(path); err == nil {
				t.Errorf("%s outlasts its report", path)
			}
		}
	})
}
