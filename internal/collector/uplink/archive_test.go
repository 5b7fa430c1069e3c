package uplink

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// sparseOutage has a few reports on each of four days. The first three days' end up in the archive, in a file each.
func (c *cluster) sparseOutage() (windows []int64) {
	c.kill(order...)
	for day := range int64(4) {
		for window := range int64(3) {
			windows = append(windows, 10_000*day+window+1)
			c.send(windows[len(windows)-1])
			time.Sleep(spoolDelay)
			synctest.Wait()
		}
	}
	return windows
}

func (c *cluster) pullFromA(windows []int64) {
	c.locked(func() { c.nodes["a"].windows = nil })
	for _, window := range windows {
		c.tell("a", wire.WindowFrame(wire.KindPull, window))
	}
}

func TestReportsOfManyDaysLeaveMemoryAndOutlastARestart(t *testing.T) {
	spool := filepath.Join(t.TempDir(), "reports")
	var windows []int64
	scenario(t, func(c *cluster) { c.spool = spool }, func(t *testing.T, c *cluster) {
		if windows = c.sparseOutage(); c.uplink.Pending() != 3 {
			t.Errorf("%d reports are in memory", c.uplink.Pending())
		}
	})
	files := must.Get(filepath.Glob(spool + archiveSuffix + "/10001_*"))
	rotted := must.Get(os.ReadFile(files[0]))
	rotted[len(rotted)/3]++ // In its first report.
	must.Do(os.WriteFile(files[0], rotted, 0o600))
	must.Do(os.WriteFile(files[0]+".new", nil, 0o600))
	scenario(t, func(c *cluster) { c.spool = spool }, func(t *testing.T, c *cluster) {
		c.pullFromA(windows)
		c.wantWindows("a", slices.Delete(slices.Clone(windows), 3, 4)...)
		c.locked(func() { c.decided = 40_000 })
		c.send(40_000)
		time.Sleep(2 * spoolDelay)
		c.send(40_001)
		if time.Sleep(2 * spoolDelay); len(must.Get(os.ReadDir(spool+archiveSuffix))) > 0 {
			t.Error("reports on final windows are still on the disk")
		}
	})
}

func stormFindings() []byte {
	var report fdr.Report
	for position := range uint32(100_000) {
		report.Lines, report.P = append(report.Lines, position), append(report.P, fdr.Strong+fdr.P(position*position%9973))
	}
	return wire.AppendFindings(nil, &report)
}

// keepUnsent takes a window's report in an outage, and brings the archive up to date.
func (u *Uplink) keepUnsent(window int64, findings []byte) {
	header := (&wire.Report{Epoch: 1, Window: window}).Encode()
	_, _, empty, _ := wire.SplitReport(header)
	u.pending = append(u.pending, &pending{window: window, epoch: 1, frame: wire.Frame(wire.KindReport, append(header[:len(header)-len(empty)], findings...))})
	u.trim(wire.Schedule{Window: 10 * time.Second}, window)
	must.Do(u.mirrorArchive())
}

func (u *Uplink) archiveStorm(first, last int64) {
	findings := stormFindings()
	for window := first; window <= last; window++ {
		u.keepUnsent(window, findings)
	}
}

func onANearlyFullDisk(t *testing.T) *Uplink {
	return New(Config{Spool: filepath.Join(t.TempDir(), "reports"), DiskRoom: func(string) (free, total uint64, _ error) { return 400 << 20, 100 << 30, nil }})
}

// A disk that others have filled must not cost the first hour of a day's outage, or half of a storm that memory could hold.
func TestANearlyFullDiskStillKeepsADayOrAStorm(t *testing.T) {
	day := wire.Schedule{Window: 10 * time.Second}.ReportLife()
	for name, findings := range map[string][]byte{"day": wire.AppendFindings(nil, &fdr.Report{}), "storm": stormFindings()} {
		u, last := onANearlyFullDisk(t), min(day+2, int64(90+agedBytes/len(findings)))
		for window := range last {
			u.keepUnsent(window+1, findings)
		}
		if u.thaw(3); u.find(3) == nil {
			t.Errorf("the third report of a %s is lost", name)
		}
	}
}

// Whichever byte of a file has rotted, no report comes back changed, or on another's list.
func TestADamagedArchiveGivesNoWrongReport(t *testing.T) {
	var file []byte
	frame := func(window int64) []byte {
		return wire.Frame(wire.KindReport, (&wire.Report{Epoch: uint64(window), Window: window}).Encode())
	}
	lists := [][]string{1: {"a", "b"}, 2: {"b", "c"}}
	for window := int64(1); window <= 2; window++ {
		file = appendRecord(file, listRecord, encodeList(lists[window]))
		file = appendRecord(file, reportRecord, encodeSpooled(pending{frame: frame(window)}))
	}
	for at := range file {
		for _, damaged := range [][]byte{file[:at], slices.Concat(file[:at], []byte{file[at] ^ 1}, file[at+1:])} {
			for window := int64(1); window <= 2; window++ {
				if p := findArchived(damaged, window); p != nil && (!slices.Equal(p.frame, frame(window)) || p.lines != nil && !slices.Equal(p.lines, lists[window])) {
					t.Errorf("with byte %d damaged, window %d is on %v", at, window, p.lines)
				}
			}
		}
	}
}

func TestAStormFillsTheArchiveAndNotMemory(t *testing.T) {
	u := New(Config{Spool: filepath.Join(t.TempDir(), "reports")})
	findings := stormFindings()
	last := int64(100 + 2*agedBytes/len(findings))
	u.archiveStorm(1, last)
	if held := (len(u.pending) - 90) * len(findings); held > agedBytes/2 {
		t.Errorf("%d bytes are in memory", held)
	}
	for window := int64(1); window <= last; window++ {
		if u.thaw(window); u.find(window) == nil || len(u.pending) > 91+mostThawed+agedBytes/2/len(findings) {
			t.Fatalf("window %d is lost, or %d reports are in memory", window, len(u.pending))
		}
	}
}

func TestArchivedReportsMoveWithAWrongGuessOfTheTime(t *testing.T) {
	spool := filepath.Join(t.TempDir(), "reports")
	u := New(Config{Spool: spool})
	for _, window := range []int64{5, 10_000} {
		u.pending = append(u.pending, &pending{window: window, guessed: true, frame: wire.Frame(wire.KindReport, (&wire.Report{Epoch: 1, Window: window}).Encode())})
	}
	u.trim(wire.Schedule{Window: 10 * time.Second}, 10_000)
	must.Do(u.mirrorArchive())
	u.saved = &savedAssignment{}
	u.redate(2)
	must.Do(u.mirrorArchive())
	restarted := New(Config{Spool: spool})
	restarted.saved = &savedAssignment{}
	restarted.redate(100)
	restarted.thaw(5)
	restarted.thaw(7)
	if _, window, _, _ := wire.SplitReport(restarted.pending[0].frame[wire.HeaderSize:]); len(restarted.pending) != 1 || window != 7 {
		t.Errorf("it has %d reports, the first on window %d", len(restarted.pending), window)
	}
}

// No fix exists. A disk has only so many states, and a long enough outage has more ways to go. So some two outages, which differ in
// a fault, leave the same disk, and then send the same answers. Here they are a fault in the first window, and none.
// The answer is that there is no report, so that window's late alerts are incomplete, and its lines stay undecided.
func TestLimitAnOutageThatFillsTheCollectorsDisksLosesItsFirstFaults(t *testing.T) {
	var disks [2][][sha256.Size]byte
	for world, first := range []fdr.Report{{}, {Lines: []uint32{3}, P: []fdr.P{fdr.Strong}}} {
		u := onANearlyFullDisk(t)
		u.keepUnsent(1, wire.AppendFindings(nil, &first))
		u.archiveStorm(2, int64(100+2*agedBytes/len(stormFindings())))
		for _, file := range must.Get(filepath.Glob(u.archivePath("*"))) {
			disks[world] = append(disks[world], sha256.Sum256(must.Get(os.ReadFile(file))))
		}
		if u.thaw(1); u.find(1) != nil {
			t.Error("the first report is still there")
		}
	}
	if len(disks[0]) == 0 || !slices.Equal(disks[0], disks[1]) {
		t.Errorf("the two worlds leave %d and %d files, which should be the same", len(disks[0]), len(disks[1]))
	}
}

// Whenever the archive cannot be written, a restart finds each report in one place or the other.
func TestAReportsOwnFileStaysUntilItIsArchived(t *testing.T) {
	for seed := range uint64(12) {
		random, spool := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "reports")
		archive, aside := spool+archiveSuffix, spool+"-aside"
		must.Do(os.MkdirAll(archive, 0o700))
		// A file in the folder's place fails every write, even root's.
		spoil := func() { must.Do(errors.Join(os.Rename(archive, aside), os.WriteFile(archive, nil, 0o600))) }
		mend := func() { must.Do(errors.Join(os.Remove(archive), os.Rename(aside, archive))) }
		var windows []int64
		scenario(t, func(c *cluster) { c.spool = spool }, func(t *testing.T, c *cluster) {
			c.kill(order...)
			spoiltFrom := random.Int64N(2)
			for day := range int64(2) {
				if day == spoiltFrom {
					spoil()
				}
				for window := range 1 + random.Int64N(4) {
					windows = append(windows, 10_000*day+window+1)
					c.send(windows[len(windows)-1])
					time.Sleep(spoolDelay)
					synctest.Wait()
				}
			}
		})
		mend()
		scenario(t, func(c *cluster) { c.spool = spool }, func(t *testing.T, c *cluster) {
			c.pullFromA(windows)
			c.wantWindows("a", windows...)
		})
	}
}
