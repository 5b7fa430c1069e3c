package simcluster_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestReportsAndReasonsOutliveTheCollectorsAnOutageAndARestore(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3, PerLine: 3}, func(t *testing.T, c *simcluster.Cluster) {
		onset := c.Schedule.LastClosed(time.Now()) + 4
		c.Why = func(string, int64, string) []wire.Reason { return dim }
		collectors := c.StartCollectors(func(name string, window int64, lines []string) (fdr.Report, bool) {
			if window >= onset+6 {
				return fdr.Report{}, true
			}
			return faultIn(onset, "line-7")(name, window, lines)
		})
		time.Sleep(time.Until(c.Schedule.Close(onset + 9).Add(5 * time.Second)))
		for _, collector := range collectors {
			collector.Stop()
		}
		for _, a := range c.Aggregators {
			a.Kill()
		}
		time.Sleep(2 * time.Hour) // Enough windows are then final for a chapter of spells.
		for _, a := range c.Aggregators {
			a.Start()
		}
		c.Await("the start", c.Whole)
		time.Sleep(time.Minute)
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		restore(c, backup.Bytes())
		c.Await("the restore", c.Whole)

		query := client.ReportQuery{Period: client.Period{From: c.Schedule.Start(onset), To: c.Schedule.Start(onset + 500)}, Within: client.Place{Line: "line-7"}}
		for _, a := range c.Aggregators {
			var got client.ReportRow
			reader := c.Operator().Pin(a.Address)
			for row, err := range reader.Report(t.Context(), query) {
				got = must.Get(row, err)
			}
			if got != (client.ReportRow{Place: got.Place, FaultySeconds: 60, HealthySeconds: 40, UnmeasuredSeconds: 4900}) {
				t.Errorf("%s reports %+v", a.Address, got)
			}
			if e := must.Get(reader.Evidence(t.Context(), "line-7", onset+5)); e.Why != dimText || e.ReasonWindow != onset || len(e.Testimonies) != 0 {
				t.Errorf("%s has the evidence %+v", a.Address, e)
			}
			if _, err := reader.Evidence(t.Context(), "line-7", onset+6); !errors.Is(err, client.ErrGone) {
				t.Errorf("%s says of a healthy window: %v", a.Address, err)
			}
		}
	})
}
