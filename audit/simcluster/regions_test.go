package simcluster_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The largest region's collectors call every line faulty but the one that is.
func TestAWholeRegionThatLiesRaisesNoAlertAndHidesNone(t *testing.T) {
	lengthy.Test(t)
	const faulty = "line-7"
	simcluster.Run(t, simcluster.Config{Lines: 1000, Collectors: 60, PerLine: 5, Regions: 5, Window: time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		lies := map[string]bool{}
		for committee, err := range c.Operator().Committees(t.Context()) {
			for _, member := range must.Get(committee, err).Members {
				if member.Region == "region-0" {
					lies[member.Name] = true
				}
			}
		}
		c.StartCollectors(func(collector string, _ int64, own []string) (report fdr.Report, send bool) {
			for position, line := range own {
				if lies[collector] != (line == faulty) {
					report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, fdr.Strong)
				}
			}
			return report, true
		})
		time.Sleep(5 * time.Second)
		first := c.Schedule.At(time.Now())
		time.Sleep(10 * time.Second)
		for window := first; window < first+8; window++ {
			if alerts := must.Get(c.Operator().Set(t.Context(), window, time.Minute)).Alerts(); len(lies) < 6 || len(alerts) != 1 || alerts[0].Line != faulty {
				t.Fatalf("with %d liars, window %d has %d alerts", len(lies), window-first, len(alerts))
			}
		}
	})
}
