package collector

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

var (
	onlyL3, everyLine = lineset.Bitmap{1 << 3}, lineset.Bitmap{1<<20 - 1}

	accusingL3 = wire.Accusations{Heard: everyLine, Words: []wire.Word{{Of: "a", Accuses: onlyL3}}}
	passingL3  = wire.Accusations{Heard: everyLine, Words: []wire.Word{{Of: "a", Passes: onlyL3}}}
	noAccuser  = wire.Accusations{Heard: everyLine}
)

// newLearner starts a collector in a cluster that calls L3 blind, and knows no baselines.
func newLearner(t *testing.T, data string, answer wire.Accusations) *bench {
	a := assignment(0, names(0, 20))
	a.Reserves = true
	b := newBench(t, data, a)
	b.tell(troubleOf(nil, l3))
	b.hearing(answer)
	return b
}

func (b *bench) hearing(answer wire.Accusations) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ask = func(question wire.Handover) {
		if reply := question.Reply(); question.Accusations != nil {
			reply.Accusations = new(answer)
			reply.Accusations.Final = question.Window - 3
			go b.onHandover(*reply)
		}
	}
}

func TestALearnerAbstainsOnADisputedLineUntilItIsSeenWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newLearner(t, "", accusingL3)
		b.neverPasses(10, -15)
		b.hearing(noAccuser) // The accuser may then fall silent.
		b.neverPasses(100, -15)
		if b.offered(3).Complete {
			t.Error("it offers the level that it learnt")
		}
		b.tell(troubleOf(nil, nil))
		b.poll(2 * window)
		b.wantLast(nil, nil)
	})
}

// Liars who call a new line faulty know it no better than the learners.
func TestADisputeThatEndsWhenTheLearnersAbstainBlindsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newLearner(t, "", wire.Accusations{Unjudged: everyLine})
		b.poll(2 * window)
		b.hearing(accusingL3)
		b.poll(warmUp / 2)
		b.wantLast(nil, nil)
	})
}

func TestAnAccusationOutlivesARestartAndEndsWithItsGround(t *testing.T) {
	for name, end := range map[string]wire.Accusations{"withdrawn": passingL3, "excluded": {Excluded: []wire.Alias{"a"}, Heard: everyLine}} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newLearner(t, data, accusingL3)
				b.neverPasses(40, 0)
				b.stop()
				b = newLearner(t, data, noAccuser)
				b.neverPasses(40, 0)
				b.hearing(end)
				b.poll((askAgain + 1) * window)
				b.wantLast(nil, nil)
			})
		})
	}
}

func TestALearnerTakesNoNewsForNoAccuser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newLearner(t, "", wire.Accusations{})
		b.neverPasses(60, -15)
		b.hearing(noAccuser)
		b.poll(2 * window)
		b.wantLast(nil, nil)
	})
}

func TestALinkThatIsDownIsReportedWhateverTheDoubt(t *testing.T) {
	for name, faults := range map[string]wire.ActiveFaults{"disputed": troubleOf(nil, l3), "unsure": troubleOf(l3, l3)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, up := newLearner(t, "", accusingL3), levels{"dsl_snr": 20.5, "link_up": 1}
				b.tell(faults)
				wantStory(t, b.feedLevels(30, up, up), 3, `\?+`)
				wantStory(t, b.feedLevels(3, up, levels{"dsl_snr": 20.5, "link_up": 0}), 3, `A+`)
			})
		})
	}
}

func TestABriefAccusationThatIsWithdrawnBlindsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newLearner(t, "", accusingL3)
		b.poll(2 * askAgain * window)
		b.hearing(passingL3)
		b.poll(warmUp/2 - 2*askAgain*window)
		b.wantLast(nil, nil)
	})
}
