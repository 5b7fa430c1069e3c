package collector

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// newBenchBy starts a collector whose cluster has a reserve for L3.
func newBenchBy(t *testing.T, data string, reserve ...wire.Baseline) *bench {
	a := assignment(0, names(0, 20))
	a.Reserves = true
	b := newBenchWith(t, data, a, nil)
	b.tell(troubleOf(nil, nil))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ask = func(question wire.Handover) {
		if answer := question.Reply(); question.Reserve {
			for _, position := range question.Asked {
				answer.Answers[position] = wire.Expected{}
			}
			answer.Answers[3] = wire.Expected{Baselines: reserve}
			go b.onHandover(*answer)
		} else if question.Accusations != nil {
			answer.Accusations = &wire.Accusations{Heard: everyLine, Final: question.Window - 3}
			go b.onHandover(*answer)
		}
	}
	return b
}

func TestARestartDoesNotEndAComparisonWithAReserve(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		reserve, healthy, low := wire.Baseline{Metric: "snr_margin_db", Usual: 20.5, Noise: 0.02}, levels{"snr_margin_db": 20.5}, levels{"snr_margin_db": 8.5}
		b := newBenchBy(t, data, reserve)
		wantStory(t, b.feedLevels(28, healthy, low), 3, `\?+`)
		b.stop()
		b = newBenchBy(t, data, reserve)
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedLevels(20, healthy, low), 3, `\?+A+`)
	})
}

func TestARandomWalkMayHaveGoneFarFromItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, walked := newBenchBy(t, "", wire.Baseline{Metric: "phase", Usual: 0.5, Noise: 0.1, Wander: 0.1}), levels{"phase": 3.5}
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.feedLevels(40, walked, walked), 3, `\?+\.+`)
	})
}

func TestAReserveClearsNoLineThatHasGotAnotherMetric(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"rtt_ms": 10.5, "snr_margin_db": 20.5}
		b.tell(troubleOf(l3, l3))
		b.answering(wire.Expected{Complete: true, Earlier: true, Baselines: []wire.Baseline{{Metric: "rtt_ms", Usual: 10.5, Now: 10.5, Noise: 0.02}}})
		wantStory(t, b.feedLevels(100, healthy, levels{"rtt_ms": 10.5, "snr_margin_db": 8.5}), 3, `\?+`)
	})
}
