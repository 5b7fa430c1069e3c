package detect

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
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

// Beside ten framers one member's word is enough, and one of eleven often loses a poll soon after a repair.
func TestOneLostPollDoesNotBringBackARepairedOutage(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(78, 1))
	for range 30 {
		poll, down, since := []int{10, 60, 300}[random.IntN(3)], 8+random.IntN(30), 1+random.IntN(random.IntN(20)+1)
		b, up, lost := newProbes(t, 4), every(poll, constant(1)), every(poll, with(constant(0), constant(1)))
		b.alertsOf(30*poll/10, up)
		b.alertsOf(down*poll/10, lost)
		b.alertsOf(since*poll/10, up)
		for n, polled := range []signal{lost, up, up, up} {
			for range poll / 10 {
				if p := b.next(polled)[0]; !(p >= defaultAllowed) {
					t.Fatalf("polled every %d s: %d lost, %d answered, 1 lost and %d answered give p = %g", poll, down, since, n, p)
				}
			}
		}
	}
}

// A healthy line loses two of six polls about once in a thousand times, even at the most loss that is allowed. Two in a row alert at once.
func TestAnOutageComesBackAtTheFourthLossOrTheSecondInARow(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(78, 2))
	patterns := []string{".xx", "..xx", ".x.xx", ".x.x.x.x", "..x..x..x..x"}
	for range 20 {
		pattern := ""
		for range 4 {
			pattern += strings.Repeat(".", 1+random.IntN(3)) + "x"
		}
		patterns = append(patterns, pattern)
	}
	for i, pattern := range patterns {
		poll := []int{60, 300}[i%2]
		b, up, lost := newProbes(t, 4), every(poll, constant(1)), every(poll, with(constant(0), constant(1)))
		if strings.Contains(pattern, "...") { // The evidence has faded.
			b.alert = alertAt
		}
		b.alertsOf(30*poll/10, up)
		b.alertsOf(20*poll/10, lost)
		for n, outcome := range pattern[:len(pattern)-1] {
			for range poll / 10 {
				p, losses := b.next(map[rune]signal{'.': up, 'x': lost}[outcome])[0], strings.Count(pattern[:n+1], "x")
				if losses < 2 && !(p >= defaultAllowed) || losses >= 2 && !math.IsNaN(p) {
					t.Fatalf("polled every %d s, an outage and then %s give p = %g", poll, pattern[:n+1], p)
				}
			}
		}
		b.within(1, lost)
	}
}
