package collector

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The baseline has followed the fall, and only its anchor is still at the healthy level. A release's new profile tightens a tolerance too.
func TestAFallThatATighterToleranceFindsEndsWithItsRepair(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]uint64{"1": 1, "2": 2, "3": 3, "4": 4}, func(t *testing.T, _ string, seed uint64) {
		random, data := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		level := -10 - random.IntN(10)
		well, fallen := fmt.Sprint("rx_power_dbm=", level), fmt.Sprint("rx_power_dbm=", level-7-random.IntN(5))
		under := func(tolerance int) *bench {
			config, err := detect.ParseConfig(fmt.Appendf(nil, `{version: 1, metrics: {"*rx_power_dbm": {tolerance: %d}}}`, tolerance))
			if err != nil {
				t.Fatal(err)
			}
			return newBenchWith(t, data, assignment(0, names(0, 2)), config.Metrics)
		}
		b := under(15)
		b.pollTwo(70, 10*time.Second, well, well)
		wantLetters(t, b.pollTwo(40, 10*time.Second, fallen, well), `\.+`)
		b.stop()
		b = under(2)
		wantLetters(t, b.pollTwo(40, 10*time.Second, fallen, well), `.{0,12}A+`)
		wantLetters(t, b.pollTwo(60, 10*time.Second, well, well), `.{0,12}\.+`)
		wantLetters(t, b.pollTwo(40, 10*time.Second, fallen, well), `.{0,12}A+`)
	})
}
