package collector

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestACollectorSaysThatABouncedLineWorksInEachWindowThatItIsBlind(t *testing.T) {
	eachCase(t, map[string]int{"fast": 2, "each window": 10, "slow": 30}, func(t *testing.T, _ string, seconds int) {
		b, second, blind := newBench(t, "", assignment(0, names(0, 1))), 0, 0
		time.Sleep(window / 2)
		for _, up := range "11101010111" {
			for range 10 {
				b.send(1, func(int) []string {
					second++
					return pick(second%seconds == 0, []string{"port,x=1 link_up=" + string(up)}, nil)
				})
				if second < 300 {
					continue
				}
				got, why := story(b.sent(), 0), b.reasons.find(wire.Now, "L0")
				isBlind := got[len(got)-1] == '?'
				if blind += pick(isBlind, 1, 0); isBlind != (len(why) == 1 && why[0].Metric == wire.Paused) {
					t.Fatalf("after %s, it says %v", got, why)
				}
			}
		}
		if blind == 0 {
			t.Error("the line was never blind")
		}
	})
}
