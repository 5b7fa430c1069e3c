package uplink

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The second run has the folder as it was just after a clear fault was reported, but for one file that has rotted.
func TestReportsOutlastACrashInAnOutage(t *testing.T) {
	crashed := t.TempDir()
	scenario(t, func(c *cluster) { c.spool = t.TempDir() }, func(_ *testing.T, c *cluster) {
		c.kill(order...)
		c.send(8, 9, 10)
		time.Sleep(spoolDelay)
		c.uplink.Send(wire.Report{Epoch: 1, Window: 11, Report: fdr.Report{Lines: []uint32{3}, P: []fdr.P{fdr.Strong}}})
		synctest.Wait()
		must.Do(os.CopyFS(crashed, os.DirFS(c.spool)))
	})
	must.Do(os.Truncate(filepath.Join(crashed, "9"), 14))
	scenario(t, func(c *cluster) { c.spool = crashed }, func(t *testing.T, c *cluster) {
		c.locked(func() { c.nodes["a"].windows = nil })
		for window := range int64(12) {
			c.tell("a", wire.WindowFrame(wire.KindPull, window))
		}
		c.wantWindows("a", 8, 10, 11)
		c.locked(func() { c.decided = 12 })
		c.send(12)
		if time.Sleep(2 * spoolDelay); len(must.Get(os.ReadDir(crashed))) > 0 {
			t.Error("reports on final windows are still on the disk")
		}
	})
}
