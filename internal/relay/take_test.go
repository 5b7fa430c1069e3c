package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	identities "github.com/quorvet/quorvet/internal/collector/stream"
)

// A write without a Keep may be answered "do not retry" when the disk fails. A retry finds its change in memory already, and a link may flap evenly.
func TestAWriteIsWaitedForUnlessItsSeriesHaveShownThatTheyArePolled(t *testing.T) {
	r, random := newCalendar(t, 1), rand.New(rand.NewPCG(3, 4))
	at := time.Now().Add(-time.Hour)
	isKept := func(series *feed.Series, value float64) bool {
		var receipt feed.Receipt
		r.Take([]feed.Sample{{Series: series, Time: at, Value: value}}, true, &receipt)
		return receipt.Keep != nil
	}
	named := func(metric string) *feed.Series {
		return &feed.Series{Subject: &feed.Subject{Line: r.names[0], Labels: identities.Labels("")}, Name: &feed.Name{Metric: metric}}
	}
	flapping, polled, light := named("a_up"), named("b_up"), named("light")
	for step := range 30 {
		at = at.Add(10 * time.Second)
		for range 1 + random.IntN(3) {
			if !isKept(flapping, float64(step%2)) {
				t.Fatalf("change %d may be dropped", step)
			}
		}
		if isKept(light, -19.5) || isKept(polled, 1) && step > 10 {
			t.Fatalf("poll %d is waited for", step)
		}
	}
}
