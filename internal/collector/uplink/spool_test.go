package uplink

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"reflect"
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

// Two lines fall silent in an outage, and the collector restarts. 4 s after the outage, one of them turns out to have a new address.
func TestASavedReportBlamesNoLineForItsOldAddress(t *testing.T) {
	spool := t.TempDir()
	duty := func(addresses ...string) *wire.Duty {
		return &wire.Duty{Epoch: 2, FirstWindow: 1, Aggregators: order, Lines: []string{"moved", "dead"}, Addresses: addresses}
	}
	scenario(t, func(c *cluster) { c.spool, c.next = spool, duty("192.0.2.1", "192.0.2.2") }, func(_ *testing.T, c *cluster) {
		c.kill(order...)
		c.uplink.SendSilences(wire.Report{Epoch: 2, Window: 8, Report: fdr.Report{Lines: []uint32{0, 1}, P: []fdr.P{fdr.Strong, fdr.Strong}}}, time.Now())
		synctest.Wait()
	})
	scenario(t, func(c *cluster) {
		c.spool, c.next = spool, duty("192.0.2.1", "192.0.2.2")
		c.resumed = wire.Frame(wire.KindResumed, binary.AppendVarint(nil, time.Now().Add(10*time.Second).UnixMilli())) // The play begins then.
	}, func(t *testing.T, c *cluster) {
		c.tell("a", wire.WindowFrame(wire.KindPull, 8))
		time.Sleep(4 * time.Second)
		c.locked(func() { c.next, c.revision = duty("192.0.2.9", "192.0.2.2"), c.revision+1 })
		c.send(9) // Its answer tells of the revision.
		time.Sleep(addressDelay)
		var got fdr.Report
		c.locked(func() { must.Do(c.nodes["a"].pulled.Decode(&got, 2)) })
		if want := (fdr.Report{Lines: []uint32{1}, P: []fdr.P{fdr.Strong}, NoData: []uint32{0}}); !reflect.DeepEqual(got, want) {
			t.Errorf("it reported %+v", got)
		}
	})
}
