package detect

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestSignalsThatFlapToZeroInTheirWarmUpDeafenNoOtherLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(4) {
		b := newBench(t, 100, Config{})
		b.metric, b.alert, b.random = "snr_db", alertAt, rand.New(rand.NewPCG(seed, 2))
		s := polled(func(line, second int) float64 {
			return math.Round(120+3*b.random.NormFloat64()) / 10 * oneIf(line < 80 || (second/10+7*line)%60 >= 35)
		})
		b.alertsOf(400, s)
		b.within(3, with(polled(constant(4*float64(seed%2))), s))
	}
}
