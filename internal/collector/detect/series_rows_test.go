package detect

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// An agent keeps every row that its one named interface has had.
type agent struct {
	*bench
	rows []*agentRow
}

type agentRow struct {
	up                   bool
	total                float64
	state, octets, speed Stream
}

func (a *agent) dial() *agentRow {
	labels := stream.Labels(fmt.Sprintf("ifIndex=%d,ifName=pppoe-wan", 8+len(a.rows)))
	row := &agentRow{
		up: true, state: Stream{Metric: "ifOperStatus", Labels: labels},
		octets: Stream{Metric: "ifHCInOctets", Labels: labels}, speed: Stream{Metric: "ifSpeed", Labels: labels},
	}
	a.rows = append(a.rows, row)
	return row
}

// poll runs windows of one poll, whose samples come in any order, and counts those that are healthy and those that alert.
func (a *agent) poll(windows int) (healthy, alerts int) {
	for range windows {
		var streams []*Stream
		var values []float64
		for _, row := range a.rows {
			row.total += oneIf(row.up) * float64(1e6+a.random.IntN(1e4))
			streams, values = append(streams, &row.state, &row.octets, &row.speed), append(values, 2-oneIf(row.up), row.total, 1e8*oneIf(row.up))
		}
		now := timeOf(10 * a.window)
		for _, i := range a.random.Perm(len(streams)) {
			a.Take(0, streams[i], Sample{Time: now, Value: values[i], Arrived: now.Sub(timeOf(0))})
		}
		p := a.Close(int64(firstTest + a.window))[0]
		a.window, healthy, alerts = a.window+1, healthy+int(oneIf(p > alertAt)), alerts+int(oneIf(p <= alertAt))
	}
	return healthy, alerts
}

func TestAnInterfaceIsJudgedByItsRowThatIsUp(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(30) {
		a := &agent{bench: newBench(t, 1, Config{})}
		a.random = rand.New(rand.NewPCG(seed, 0))
		row := a.dial()
		a.poll(60)
		for redial := range 3 {
			row.up = false
			if healthy, _ := a.poll(a.random.IntN(3) * 10); healthy > 0 {
				t.Fatalf("seed %d: %d windows of outage %d are healthy", seed, healthy, redial)
			}
			row = a.dial()
			if a.poll(10); a.random.IntN(2) == 0 {
				must.Do(a.Load(saved(t, a.Detector)))
			}
			if healthy, alerts := a.poll(400); alerts > 0 || healthy < 400 {
				t.Fatalf("seed %d: after redial %d, %d windows alert and %d are healthy: %s", seed, redial, alerts, healthy, a.WhyBlind(0))
			}
		}
	}
}

func TestTwoInterfacesWithOneNameFailSeparately(t *testing.T) {
	t.Parallel()
	for failing := range 2 {
		a := &agent{bench: newBench(t, 1, Config{})}
		a.dial()
		a.dial()
		a.poll(60)
		a.rows[failing].up = false
		if _, alerts := a.poll(100); alerts < 100 {
			t.Errorf("%d of 100 windows alert", alerts)
		}
	}
}
