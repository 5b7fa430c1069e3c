package collector

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestBriefTroublesOfTwoMembersThatAreALittleLateDoNotAddUp(t *testing.T) {
	t.Parallel()
	members := []*member{{lag: 5, aloneFrom: 6, aloneUntil: 9}, {lag: 5, aloneFrom: 56, aloneUntil: 59}, {lag: 5}}
	if got := alertingWindows(t, members, 0, 0); len(got) > 0 {
		t.Errorf("it alerts in windows %v", got)
	}
}

// A repeat does not say when its fault was, so the second trouble passes for the first on a later feed.
func TestKnownIssueBriefTroublesOfTwoLateMembersAddUp(t *testing.T) {
	members := []*member{{lag: 15, aloneFrom: 2, aloneUntil: 5}, {lag: 15, aloneFrom: 32, aloneUntil: 35}, {lag: 15}}
	knownbug.Shows(t, len(alertingWindows(t, members, 0, 0)) > 0, "no two members had the line down at once, and it alerted")
}

func TestALateFaultIsNotRepeatedAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		defer b.stop()
		synctest.Wait()
		b.mu.Lock()
		defer b.mu.Unlock()
		b.lateFaults = map[string]lateFault{"L0": {p: 1e-17, onceDecided: 10, through: 16}}
		news := &memory.News{Told: true, Faulty: lineset.NewBitmap(1), Window: 9}
		for window := int64(11); window <= 16; window++ {
			if window >= 15 {
				news.Window = window - 1
			}
			if got := b.repeatLateFaultsLocked(window, []float64{1}, nil, news); got[0] != 1 {
				t.Errorf("window %d repeats it", window)
			}
		}
	})
}

func TestAFaultInARelaysBacklogIsRepeatedForTheMembersThatReturnLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 3)))
		defer b.stop()
		synctest.Wait()
		b.mu.Lock()
		defer b.mu.Unlock()
		const clear = 1e-17
		news := &memory.News{Told: true, Faulty: lineset.NewBitmap(3)}
		b.repeatLateFaultsLocked(1, []float64{clear, clear, clear}, []map[string]bool{{"L0": true, "L1": true}}, news)
		news.Faulty.Add(1) // Most members had that one in time. The last line has no relay.
		for window, want := range [][3]float64{{clear, 1, 1}, {1, 1, 1}} {
			if got := b.repeatLateFaultsLocked(int64(2+window), []float64{1, 1, 1}, nil, news); [3]float64(got) != want {
				t.Errorf("%d windows later it reports %v", 1+window, got)
			}
		}
	})
}
