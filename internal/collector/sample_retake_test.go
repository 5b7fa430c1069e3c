package collector

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/must"
)

// They are all taken again before the first is written, so some find no room. A second crash must not lose those.
func TestACrashedRunsFilesStayUntilTheirReportIfTheyCannotAllBeWrittenAgain(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		a, crashed := assignment(0, names(0, 1)), newSampleFiles(disk(data).path(samplesFolder))
		series := &feed.Series{Subject: &feed.Subject{Line: "L0"}, Name: &feed.Name{Metric: "noise_db"}}
		confirmed := make([]loggedSample, mostUnwritten+pageSamples)
		for i := range confirmed {
			confirmed[i] = loggedSample{series: series, window: a.Schedule().At(time.Now()), at: time.Now().UnixNano(), value: float64(i)}
		}
		must.Do(crashed.makeFolder())
		must.Do(crashed.add(confirmed))
		failure, _ := crashed.sync((*os.File).Sync, 0)
		must.Do(failure)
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
		if len(logged) != len(confirmed) {
			t.Errorf("the log has %d of %d samples", len(logged), len(confirmed))
		}
		time.Sleep(2 * window)
		for _, path := range left {
			if _, err := os.Stat(path); err == nil {
				t.Errorf("%s outlasts its report", path)
			}
		}
	})
}
