package detect

import (
	"fmt"
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// No valid test can alert on one lost poll in five before about the tenth loss, since a healthy line may lose one in a hundred.
func TestALineThatKeepsLosingSlowPollsIsNotHealthyFromItsThirdLoss(t *testing.T) {
	lengthy.Test(t)
	for metric, down := range map[string]float64{probeSuccess: 0, "percent_packet_loss": 100} {
		for _, pattern := range []string{"x....", "xx...", "x.", "x..x.x...", "xx.x."} {
			for _, age := range []int{0, 300} { // polls
				t.Run(fmt.Sprint(metric, pattern, age), func(t *testing.T) {
					b := newBench(t, 20, Config{})
					b.metric = metric
					up := constant(oneIf(down == 0))
					b.alertsOf(6*(age+1), every(60, up))
					losses, first, lastAlert := 0, 0, 0
					for poll := range 90 {
						polled := up
						if pattern[poll%len(pattern)] == 'x' {
							polled = with(constant(down), up)
							losses++
						}
						b.alertsOf(5, every(60, polled))
						switch p := b.next(every(60, polled))[0]; {
						case p <= alertAt && first == 0:
							first = losses
						case p <= alertAt:
							lastAlert = poll
						case losses >= 3 && !math.IsNaN(p):
							t.Fatalf("p = %g at poll %d, after %d losses", p, poll, losses)
						}
					}
					if first > 11 || lastAlert < 85 {
						t.Errorf("it alerts from loss %d until poll %d", first, lastAlert)
					}
				})
			}
		}
	}
}

func TestTwoLostSlowPollsLeaveALineHealthy(t *testing.T) {
	b := newProbes(t, 20)
	b.alertsOf(600, every(60, constant(1)))
	b.sighted(12, every(60, with(constant(0), constant(1))))
	b.sighted(60, every(60, constant(1)))
}

func TestASlowlyPolledLineIsHealthyAfterAPlainOutage(t *testing.T) {
	b := newProbes(t, 20)
	b.alertsOf(600, every(60, constant(1)))
	b.alertsOf(120, every(60, with(constant(0), constant(1))))
	b.sighted(60, every(60, constant(1)))
}
