//go:build integration

package anchors_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
)

// These cases take minutes each, on one core. So the tests run side by side, and not only the cases of each.

// Of the lines 0.3% are always faulty and 2% are off, and each committee has some of both.
func TestEveryChangeFinishesOnAnOrdinaryCarrier(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		request func(*carrier) client.ChangeRequest
		steps   int
	}{
		"rotate": {func(*carrier) client.ChangeRequest { return client.ChangeRequest{Rotate: true} }, 5},
		"widen":  {func(*carrier) client.ChangeRequest { return client.ChangeRequest{PerLine: 11} }, 3},
		"remove": {func(c *carrier) client.ChangeRequest { return client.ChangeRequest{Remove: c.members(1)[:1]} }, 2},
		"replace": {func(c *carrier) (request client.ChangeRequest) {
			for _, name := range c.CollectorNames() {
				request.Enrol = append(request.Enrol, client.Enrolment{Name: "new-" + name, Replaces: name})
			}
			return request
		}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 4000, Collectors: 27, PerLine: 9}, telemetry.Source{Seed: 1, Samples: 5}, 12, 80, func(carrier *carrier) {
				for committee := range 3 {
					carrier.liars.Store(carrier.members(committee)[1], true)
				}
				carrier.change(c.request(carrier), 60*c.steps)
				carrier.finish()
			})
		})
	}
}

var moves = map[string]func(*carrier) client.ChangeRequest{
	"lines": func(c *carrier) client.ChangeRequest { return client.ChangeRequest{Remove: c.members(1)[:1]} },
	"seats": func(c *carrier) client.ChangeRequest {
		old := c.members(1)
		return client.ChangeRequest{Enrol: []client.Enrolment{{Name: "a", Replaces: old[0]}, {Name: "b", Replaces: old[1]}}}
	},
}

func TestAMoveWaitsForAMetricThatIsPolledEveryFiveMinutes(t *testing.T) {
	t.Parallel()
	for name, request := range moves {
		t.Run(name, func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 100, Collectors: 6}, oneMetric, 2, 2, func(c *carrier) {
				c.slow.Store(30)
				c.skip(30 * (detect.WarmUp + 2))
				var broken []string
				breakEveryOther := func(first int) {
					for id := first; id < 24; id += 2 {
						c.broken.Store(fmt.Sprint("line-", id), true)
					}
				}
				for id := 1; id < 24; id++ {
					broken = append(broken, fmt.Sprint("line-", id))
				}
				time.AfterFunc(35*c.Schedule.Window, func() { breakEveryOther(1) }) // The new collectors have had one poll.
				c.change(request(c), 1500)
				breakEveryOther(2)
				c.skip(4 * 30)
				c.expect(30, broken, c.off, nil)
			})
		})
	}
}

// The new collectors do not hear of the metric during an ordinary warm-up.
func TestAMoveWaitsForAMetricThatIsPolledEveryTwentyMinutes(t *testing.T) {
	t.Parallel()
	const every = 120
	for name, request := range moves {
		t.Run(name, func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 40, Collectors: 6}, oneMetric, 1, 1, func(c *carrier) {
				c.together.Store(true)
				c.slow.Store(every)
				c.skip(every*(detect.WarmUp+3) - int(c.window%every) + 1)
				c.change(request(c), 3*every*detect.WarmUp)
				var broken []string
				for id := 1; id < 20; id++ {
					broken = append(broken, fmt.Sprint("line-", id))
					c.broken.Store(fmt.Sprint("line-", id), true)
				}
				c.skip(4 * every)
				c.expect(10, broken, c.off, nil)
			})
		})
	}
}
