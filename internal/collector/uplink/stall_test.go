package uplink

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestAStallHoldsOnlyTheReportsThatRestOnProbes(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		began, window := time.Now(), c.uplink.Assignment().Schedule().At(time.Now())
		for second := range 30 {
			c.tell("a", wire.Frame(wire.KindStalled, binary.AppendVarint(nil, began.UnixMilli())))
			if time.Sleep(time.Second); second == 10 { // Until a stall is long, a report with no new silence goes out.
				c.uplink.SendSilences(wire.Report{Epoch: 1, Window: window - 1}, Silences{Newest: began})
			} else if second == 20 {
				c.uplink.SendSilences(wire.Report{Epoch: 1, Window: window}, Silences{Newest: began})
				c.send(window + 1)
			}
		}
		time.Sleep(addressDelay - 2*time.Second)
		if c.wantWindows("a", window-1, window+1); c.uplink.Outage().From.After(began) {
			t.Errorf("the outage is %v", c.uplink.Outage())
		}
		time.Sleep(2 * time.Second)
		c.wantWindows("a", window-1, window+1, window)
	})
}
