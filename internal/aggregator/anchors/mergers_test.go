package anchors_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
)

func TestALineThatGetsANewAddressDuringAnOutageDoesNotAlertThroughMergers(t *testing.T) {
	t.Parallel()
	crashMergers := func(c *carrier) func() {
		for _, merger := range c.Aggregators[3:] {
			merger.Kill()
		}
		return func() {
			for _, merger := range c.Aggregators[3:] {
				merger.Start()
			}
		}
	}
	for name, begin := range map[string]func(*carrier) func(){"of the voters": outages["two crash"], "of the mergers": crashMergers} {
		t.Run(name, func(t *testing.T) { leaseInAnOutage(t, 12, begin, 26*time.Second, 0) })
	}
}

func TestAnchorsAreAgreedAndToldThroughMergers(t *testing.T) {
	onCarrier(t, simcluster.Config{Mergers: 7, Lines: 40, Collectors: 3}, oneMetric, 2, 2, func(c *carrier) {
		c.wipe()
		c.expect(5, c.faulty, c.off, nil)
	})
}
