package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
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

// The tracker gives a repaired page's last lines no tickets while their collectors say either.
func TestACollectorSaysWhyAnEvacuatedLineIsBlindAfterItsRepair(t *testing.T) {
	for name, c := range map[string]struct {
		anchor          anchor.Anchor
		faulty, healthy levels
		want            string
	}{
		"a level": {gauge("snr_margin_db", 20.5, 0.02), levels{"snr_margin_db": 8.5}, levels{"snr_margin_db": 20.5}, wire.WarmingUp},
		"pings":   {worked("probe_success"), levels{"probe_success": 0}, levels{"probe_success": 1}, wire.Recovering},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchOn(t, "", nil)
			b.tell(troubleOf(l3, l3))
			b.answering(evacuated(c.anchor)...)
			b.feedLevels(60, c.healthy, c.faulty)
			wantStory(t, b.feedLevels(6, c.healthy, c.healthy), 3, `\?+`)
			if why := b.reasons.find(wire.Now, "L3"); len(why) != 1 || why[0].Metric != c.want {
				t.Errorf("%s: it says %v", name, why)
			}
		})
	}
}
