package simcluster_test

import (
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// startWithHider has the first of a committee of three hide every fault, so each needs both other reports.
func startWithHider(c *simcluster.Cluster) (names []string) {
	names = c.CollectorNames()
	c.StartCollectors(func(collector string, window int64, own []string) (fdr.Report, bool) {
		if collector == names[0] {
			return fdr.Report{}, true
		}
		return storm(collector, window, own)
	})
	return names
}

func TestAnAddendumWaitsForTheLastCollectorThatLostItsMergers(t *testing.T) {
	lengthy.Test(t)
	for name, fail := range map[string]func(*simcluster.Aggregator) (undo func()){
		"killed": func(a *simcluster.Aggregator) func() { a.Kill(); return a.Start },
		"frozen": (*simcluster.Aggregator).Freeze,
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 1, Mergers: 7, Collectors: 3, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				names := startWithHider(c)
				window := c.Schedule.At(time.Now()) + 2
				time.Sleep(time.Until(c.Schedule.Close(window)) - time.Second)
				c.Network.Cut(simnet.Between(names, simcluster.Hosts(0)))
				heal := c.Network.Cut(simnet.Between(names[2:], simcluster.Hosts(c.Indexes()...)))
				var undos []func()
				for _, merger := range c.Aggregators[1:] {
					undos = append(undos, fail(merger))
				}
				time.Sleep(7 * time.Second)
				for _, undo := range undos {
					undo()
				}
				time.Sleep(10 * time.Second)
				heal()
				expectRecorded(t, c, window)
			})
		})
	}
}

// Two members report to the voter. In some of these the mergers die between naming the third's report and sending it on.
func TestAnAddendumWaitsForAReportThatDiedWithItsMergers(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Aggregators: 1, Mergers: 3, Collectors: 3, Lines: mergedLines, Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: io.Discard}
	for _, after := range []time.Duration{25 * time.Millisecond, 45 * time.Millisecond, 80 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				names := startWithHider(c)
				c.Network.Cut(simnet.Between(names[:2], simcluster.Hosts(1, 2, 3)))
				c.Network.Cut(simnet.Between(names[2:], simcluster.Hosts(0)))
				window := c.Schedule.At(time.Now()) + 3
				time.Sleep(time.Until(c.Schedule.Close(window)) + after)
				for _, merger := range c.Aggregators[1:] {
					merger.Kill()
				}
				time.Sleep(16 * time.Second)
				c.Aggregators[1].Start()
				expectRecorded(t, c, window)
			})
		})
	}
}
