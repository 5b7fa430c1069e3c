package aggregator_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func sitesIn(status client.Status) (sites string) {
	for _, a := range status.Aggregators {
		sites += a.Site
	}
	return sites
}

func TestARunningClusterIsGivenSitesAndARestoreKeepsThem(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Collectors: 18, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors, operator, siteAt := c.StartCollectors(nil), c.Operator(), map[string]string{}
		status := func() client.Status { return must.Get(c.Operator(c.Leader()).Status(t.Context())) }
		set := func(index int, site, warning string) {
			t.Helper()
			must.Do(operator.ChangeMembers(t.Context(), client.Membership{Action: "set-site", Index: index, Site: site}))
			siteAt[c.Aggregators[index].Address] = site
			if got := strings.Join(status().Warnings, " "); !strings.Contains(got, warning) || warning == "" && strings.Contains(got, "site") {
				t.Errorf("with the sites %v, the status warns %q, want %q", siteAt, got, warning)
			}
		}
		for index, site := range []string{"a", "a", "b", "b"} {
			set(index, site, "has no site")
		}
		set(4, "a", "Losing the site a")
		set(4, "c", "")
		for name, collector := range collectors {
			c.Await(name+" to have owners at three sites", func() bool {
				sites := map[string]bool{}
				for _, address := range collector.Assignment().Aggregators[:wire.Owners] {
					sites[siteAt[address]] = true
				}
				return len(sites) == wire.Owners
			})
		}
		for _, step := range []client.Membership{
			{Action: "set-site", Index: 9, Site: "a"}, {Action: "set-site", Index: 4, Site: "A"}, {Action: "set-site", Index: 4, Site: "a\n"},
			{Action: "add", Index: 5, Address: "new:7400@B"}, {Action: "add", Index: 5, Address: "new:7400@b", Site: "c"},
		} {
			if err := operator.ChangeMembers(t.Context(), step); !errors.Is(err, client.ErrConflict) || len(status().Aggregators) != 5 {
				t.Errorf("%+v gave %v", step, err)
			}
		}
		must.Do(operator.ChangeMembers(t.Context(), client.Membership{Action: "add", Index: 5, Address: "new:7400@c"}))

		var backup bytes.Buffer
		must.Get(c.Operator(c.Leader()).Backup(t.Context(), &backup, false))
		for _, a := range c.Aggregators {
			a.Kill()
			a.Disk = simcluster.NewDisk()
		}
		must.Do(c.Aggregators[0].Restore(backup.Bytes()))
		for _, a := range c.Aggregators {
			a.Start()
		}
		c.Await("the restored cluster", c.Whole)
		if got := sitesIn(status()); got != "aabbcc" {
			t.Errorf("after the restore, the sites are %s", got)
		}
	})
}

// It stops all that it is told it may, and then checks both halves of the promise, and that no more could have been promised.
func TestTheStatusSaysWhichAggregatorsAreSafeToStop(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 6, Sites: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		awaitSafe := func(want ...int) (status client.Status) {
			t.Helper()
			c.Await("the status to say which are safe", func() bool {
				var safe []int
				status, _ = c.Aggregators[4].Status()
				for _, a := range status.Aggregators {
					if a.SafeToStop && a.UnsafeBecause == "" && a.Reachable {
						safe = append(safe, a.Index)
					}
				}
				return slices.Equal(safe, want)
			})
			return status
		}
		if got := sitesIn(awaitSafe(0, 1, 2, 3, 4, 5)); got != strings.Repeat("site-0site-1site-2", 2) {
			t.Errorf("the sites are %s", got)
		}
		c.Aggregators[0].Stop()
		awaitSafe(1, 2, 3, 4, 5)
		c.Aggregators[1].Stop()
		must.Do(c.Operator(4).ChangeMembers(t.Context(), client.Membership{Action: "set-site", Index: 5, Site: "elsewhere"}))
		c.Await("the reason", func() bool {
			return awaitSafe(5).Aggregators[2].UnsafeBecause == "a majority is 3 of 5 voters, and it would leave 2 at work; wait for voters [0 1]"
		})
		c.Aggregators[1].Start()
		awaitSafe(1, 2, 3, 4, 5)
		heal := c.Isolate(1)
		awaitSafe(5)
		heal()
		awaitSafe(1, 2, 3, 4, 5)
	})
}
