package collector

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A step shows only as it happens, so its ticket would end with no repair.
func TestACrashDoesNotForgetAPortsFall(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, calm := range []int{120, 130} { // One of the two is far from a regular save.
		data, left, port := t.TempDir(), t.TempDir(), fdr.KeyOf("", "olt", "b")
		synctest.Test(t, func(t *testing.T) {
			shift := map[string]float64{}
			for _, line := range names(8, 16) {
				shift[line] = -1.5
			}
			b := newBenchFor(t, data, twoPorts(), detect.Low)
			for range calm {
				b.poll(window)
			}
			b.shift = shift
			b.poll(6 * window)
			b.wantPlaces(port)
			must.Do(os.CopyFS(left, os.DirFS(data)))
			b.stop()
			b = newBenchFor(t, left, twoPorts(), detect.Low)
			b.shift = shift
			b.poll(10 * window)
			b.wantPlaces(port)
		})
	}
}
