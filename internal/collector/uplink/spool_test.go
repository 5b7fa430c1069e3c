package uplink

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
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

func TestAfterSpoolWaitsForAStrongReportsFile(t *testing.T) {
	scenario(t, func(c *cluster) { c.spool = t.TempDir() }, func(t *testing.T, c *cluster) {
		c.kill(order...)
		send, _ := c.uplink.Prepare(wire.Report{Epoch: 1, Window: 11, Report: fdr.Report{Lines: []uint32{3}, P: []fdr.P{fdr.Strong}}})
		found := make(chan error, 1)
		c.uplink.AfterSpool(func() {
			_, err := os.Stat(filepath.Join(c.spool, "11"))
			found <- err
		})
		c.uplink.spool.wake()
		time.Sleep(time.Second) // A large report waits for its turn.
		send()
		if err := <-found; err != nil {
			t.Error(err)
		}
	})
}

// Lines fall silent in an outage, and the collector restarts. 4 s after the outage, most turn out to have new addresses.
func TestASavedReportBlamesNoLineForItsOldAddress(t *testing.T) {
	spool := t.TempDir()
	old := &wire.Duty{
		Epoch: 2, FirstWindow: 1, Aggregators: order, Addresses: strings.Fields("::1 ::2 ::3 ::4 ::5 ::6"),
		Lines: []string{"moved", "dead", "moved as leased", "dead until leased", "dead before the outage", "weak"},
	}
	moved := *old
	scenario(t, func(c *cluster) { c.spool, c.next = spool, old }, func(_ *testing.T, c *cluster) {
		c.kill(order...)
		time.Sleep(time.Minute)
		now := time.Now()
		began := map[string]time.Time{"moved": now, "dead": now, "moved as leased": now, "dead until leased": now, "dead before the outage": now.Add(-time.Hour)}
		moved.Addresses, moved.AddressesSinceMS = strings.Fields("::11 ::2 ::13 ::14 ::15 ::16"), []int64{2: now.UnixMilli() + 2000, 3: now.UnixMilli() + 50_000, 5: 0}
		c.uplink.SendSilences(wire.Report{Epoch: 2, Window: 8, Report: fdr.Report{Lines: []uint32{0, 1, 2, 3, 4, 5}, P: slices.Repeat([]fdr.P{fdr.Strong}, 6)}}, Silences{Newest: now, Began: began})
		synctest.Wait()
	})
	scenario(t, func(c *cluster) {
		c.spool, c.next = spool, old
		c.resumed = wire.Frame(wire.KindResumed, binary.AppendVarint(nil, time.Now().Add(10*time.Second).UnixMilli())) // The play begins then.
	}, func(t *testing.T, c *cluster) {
		c.tell("a", wire.WindowFrame(wire.KindPull, 8))
		time.Sleep(4 * time.Second)
		c.locked(func() { c.next, c.revision = &moved, c.revision+1 })
		c.send(9) // Its answer tells of the revision.
		time.Sleep(addressDelay)
		var got fdr.Report
		c.locked(func() { must.Do(c.nodes["a"].pulled.Decode(&got, 6)) })
		if want := (fdr.Report{Lines: []uint32{1, 3, 4, 5}, P: slices.Repeat([]fdr.P{fdr.Strong}, 4), NoData: []uint32{0, 2}}); !reflect.DeepEqual(got, want) {
			t.Errorf("it reported %+v", got)
		}
	})
}
