package anchors_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestALineThatGetsANewAddressDuringAnOutageDoesNotAlertThroughMergers(t *testing.T) {
	lengthy.Test(t)
	leaseInAnOutage(t, 7, outages["two crash"], 26*time.Second, 0)
}

func TestAnchorsAreAgreedAndToldThroughMergers(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Mergers: 7, Lines: 40, Collectors: 3}, oneMetric, 2, 2, func(c *carrier) {
		c.wipe()
		c.expect(5, c.faulty, c.off, nil)
	})
}
