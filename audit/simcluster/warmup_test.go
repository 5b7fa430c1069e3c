package simcluster_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The heir keeps its links, but closes no window, as if its start were held up by its disk.
func TestACollectorThatIsSlowWithItsFirstWarmupReportGetsNoSeat(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3, Lines: 30, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty())
		time.Sleep(time.Minute)
		must.Get(c.Operator().Change(t.Context(), client.ChangeRequest{Enrol: []client.Enrolment{{Name: "heir", Replaces: "collector-0"}}}))
		must.Do(must.Get(folder.LoadOperator(c.Dir)).WriteCollectors([]string{"heir"}))
		home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, "heir")))
		heir := must.Get(collector.New(collector.Config{
			Uplink: uplink.Config{Credentials: home.Credentials, Seeds: home.Addresses(), Dial: c.Network.Start("heir").Dial}, Window: c.Schedule.Window,
		}))
		go heir.Uplink().Run(t.Context())
		time.Sleep(10 * time.Minute)
		if progress := must.Get(c.Operator().Progress(t.Context())); heir.Uplink().Linked() == 0 || !slices.Contains(progress.WaitingFor.First, "heir") {
			t.Errorf("the heir has %d links, and is not waited for: %+v", heir.Uplink().Linked(), progress)
		}
	})
}
