package uplink

import (
	"bytes"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestEveryOwnerLearnsHowOftenTheCollectorPolls(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		expect := func(windows byte, owners ...string) {
			time.Sleep(time.Minute)
			c.locked(func() {
				for _, name := range owners {
					if got := c.nodes[name].polling; !bytes.Equal(got, []byte{windows, wire.AnswersPulls | wire.ToleratesLag | wire.Deposits}) {
						t.Errorf("%s was told %v, want %d", name, got, windows)
					}
				}
			})
		}
		c.uplink.SetPolling(30)
		expect(30, "a", "b", "c")
		c.kill("a")
		expect(30, "d")
		c.uplink.SetPolling(1)
		expect(1, "b", "c", "d")
	})
}
