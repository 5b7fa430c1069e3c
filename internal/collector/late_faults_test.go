package collector

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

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
