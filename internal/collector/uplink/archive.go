package uplink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// A long outage leaves more reports than memory should hold. The oldest go into the archive: files of some hundreds each, which are
// written once, and read when an aggregator pulls one of their windows. They go when the cluster has no more use for them,
// or when the disk is nearly full. So only the disk limits the outage whose faults are recorded.
//
// A file's name has its first and last windows, their shift, and the format byte of its reports. It is renamed if they prove to be misdated.
// It has records, each after its size: a list of lines as in the spool, then the spooled reports that are on it, and so on.

const (
	// archiveSuffix makes the archive's folder from the spool's.
	archiveSuffix = "-archive"
	// A bundle ends at whichever of these it reaches first.
	bundleReports, bundleBytes = 360, 2 << 20
	// largestReserve is the room that the archive leaves for baselines, unless a tenth of the disk is less.
	largestReserve = 512 << 20
	// mostThawed is how many archived reports are in memory at a time. An aggregator pulls fewer at once.
	mostThawed = 64

	listRecord, reportRecord = 'l', 'r'
)

// A bundle is one file of the archive. u.mu guards it.
type bundle struct {
	// Its windows are shift later than its reports say.
	first, last, shift  int64
	guessed, afterReset bool
	// file is its name on the disk. Until it has one, unwritten has its contents.
	file      string
	unwritten []byte
	size      int
}

func (b *bundle) name() string {
	return fmt.Sprintf("%d_%d_%d_%d", b.first, b.last, b.shift, spoolFormatOf(b.guessed, b.afterReset))
}

func (u *Uplink) archivePath(file string) string {
	return filepath.Join(u.config.Spool+archiveSuffix, file)
}

// loadArchive follows loadSpool.
func (u *Uplink) loadArchive() {
	files, err := os.ReadDir(u.archivePath(""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		u.config.Logger.Error("cannot read the archived reports", "error", err)
	}
	for _, file := range files {
		b := &bundle{file: file.Name()}
		var format byte
		_, _ = fmt.Sscanf(b.file, "%d_%d_%d_%d", &b.first, &b.last, &b.shift, &format) // Its name then differs.
		b.guessed, b.afterReset = format&guessedBit != 0, format&afterResetBit != 0
		if b.name() != b.file { // A crash can leave a draft.
			u.config.Logger.Warn("dropping a file that has no archived reports", "file", u.archivePath(b.file), "error", os.Remove(u.archivePath(b.file)))
			continue
		}
		if info, err := file.Info(); err == nil {
			b.size = int(info.Size())
		}
		u.archive, u.spool.bundles[b.file] = append(u.archive, b), true
	}
	slices.SortFunc(u.archive, func(a, b *bundle) int { return int(a.first - b.first) })
}

// bundleOldestLocked moves the oldest reports out of memory, once they are a day old or take half of agedBytes.
func (u *Uplink) bundleOldestLocked(schedule wire.Schedule, newest int64, agedSize int) {
	if u.config.Spool == "" || len(u.archive) > 0 && u.archive[len(u.archive)-1].file == "" {
		return
	}
	at := slices.IndexFunc(u.pending, func(p *pending) bool { return !p.thawed })
	if at < 0 || u.pending[at].window > newest-schedule.ReportLife() && agedSize < agedBytes/2 {
		return
	}
	oldest := u.pending[at]
	b, taken := &bundle{first: oldest.window, guessed: oldest.guessed, afterReset: oldest.afterReset}, 0
	for i, p := range u.pending[at:] {
		alike := p.aged && !p.thawed && p.guessed == b.guessed && p.afterReset == b.afterReset
		if !alike || i == bundleReports || len(b.unwritten) >= bundleBytes {
			break
		}
		if i == 0 || p.epoch != u.pending[at+i-1].epoch {
			b.unwritten = appendRecord(b.unwritten, listRecord, encodeList(p.lines))
		}
		b.last, b.unwritten, taken = p.window, appendRecord(b.unwritten, reportRecord, encodeSpooled(*p)), i+1
	}
	if taken > 0 {
		b.size = len(b.unwritten)
		u.archive, u.pending = append(u.archive, b), slices.Delete(u.pending, at, at+taken)
	}
}

func appendRecord(file []byte, kind byte, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(file, kind), uint32(len(data))), data...)
}

// findArchived returns a file's report on a window, or nil. It passes over any that is damaged.
func findArchived(file []byte, window int64) *pending {
	const header = 5
	var list []byte
	for len(file) >= header && int64(binary.BigEndian.Uint32(file[1:])) <= int64(len(file)-header) {
		kind, end := file[0], header+int(binary.BigEndian.Uint32(file[1:]))
		data := file[header:end]
		file = file[end:]
		if kind == listRecord {
			list = data
			continue
		}
		if kind != reportRecord { // It may have been a list, for which the one before must not stand.
			list = nil
		}
		if p, err := decodeSpooled(slices.Clone(data)); err == nil && p.window == window {
			p.lines = decodeList(list)
			return p
		}
	}
	return nil
}

// thaw brings a window's report back from the archive, if it is there. It reads the disk, so the caller must not hold u.mu.
func (u *Uplink) thaw(window int64) {
	u.mu.Lock()
	wanted := len(u.archive) > 0 && window <= u.archive[len(u.archive)-1].last && u.find(window) == nil
	u.mu.Unlock()
	if !wanted {
		return
	}
	p := u.readArchived(window)
	u.mu.Lock()
	defer u.mu.Unlock()
	if p == nil || u.find(window) != nil {
		return
	}
	if p.window != window {
		p.move(window - p.window)
	}
	p.thawed, p.aged, p.guessed = true, true, false
	if p.held = u.holds(p); !p.held && u.Assignment() != nil {
		p.retractReaddressed(u.Assignment())
	}
	if thawed := slices.IndexFunc(u.pending, func(p *pending) bool { return !p.thawed }); thawed >= mostThawed {
		u.pending = slices.Delete(u.pending, 0, 1)
	}
	at, _ := slices.BinarySearchFunc(u.pending, window, func(p *pending, window int64) int { return int(p.window - window) })
	u.pending = slices.Insert(u.pending, at, p)
}

func (u *Uplink) readArchived(window int64) *pending {
	u.archiveFiles.Lock()
	defer u.archiveFiles.Unlock()
	u.mu.Lock()
	var found bundle
	for _, b := range u.archive {
		if b.first <= window && window <= b.last {
			found = *b
		}
	}
	u.mu.Unlock()
	file := found.unwritten
	if found.file != "" {
		var err error
		if file, err = os.ReadFile(u.archivePath(found.file)); err != nil {
			u.config.Logger.Error("cannot read the archived reports", "error", err)
		}
	}
	return findArchived(file, window-found.shift)
}

// redateArchiveLocked moves the bundles that were dated by a guess, as far as shift says. If confirmed, they are guesses no longer.
func (u *Uplink) redateArchiveLocked(confirmed bool, shift func(*bundle) int64) {
	for _, b := range u.archive {
		if b.guessed {
			by := shift(b)
			b.first, b.last, b.shift, b.guessed = b.first+by, b.last+by, b.shift+by, !confirmed
		}
	}
}

// mirrorArchive makes the files match the bundles. It drops the oldest while the disk is short of room,
// but never the newest agedBytes: a disk that others have filled must not cost what memory alone could keep.
func (u *Uplink) mirrorArchive() (failure error) {
	u.archiveFiles.Lock()
	defer u.archiveFiles.Unlock()
	u.mu.Lock()
	bundles, wanted := slices.Clone(u.archive), make([]bundle, len(u.archive))
	kept, newer := map[string]bool{}, 0
	for i, b := range bundles {
		wanted[i], kept[b.file], newer = *b, true, newer+b.size
	}
	u.mu.Unlock()
	for file := range u.spool.bundles {
		if !kept[file] {
			failure = errors.Join(failure, u.removeBundle(file))
		}
	}
	for i, b := range wanted {
		newer -= b.size
		if b.file != "" && newer >= agedBytes && u.diskIsShort() {
			u.config.Logger.Warn("the disk is nearly full: dropping the oldest reports, whose faults may then never be recorded", "from", b.first, "through", b.last)
			failure = errors.Join(failure, u.removeBundle(b.file))
			u.mu.Lock()
			u.archive = slices.DeleteFunc(u.archive, func(other *bundle) bool { return other == bundles[i] })
			u.mu.Unlock()
			continue
		}
		if b.file == b.name() {
			continue
		}
		if err := u.storeBundle(b); err != nil {
			return errors.Join(failure, err)
		}
		u.mu.Lock()
		bundles[i].file, bundles[i].unwritten = b.name(), nil
		u.mu.Unlock()
	}
	return failure
}

// storeBundle gives a bundle's file the right name, and writes it if there is none.
func (u *Uplink) storeBundle(b bundle) (err error) {
	if b.file == "" {
		err = durable.Replace(u.archivePath(b.name()), 0o666, durable.Bytes(b.unwritten))
	} else {
		err = os.Rename(u.archivePath(b.file), u.archivePath(b.name()))
	}
	if err == nil {
		delete(u.spool.bundles, b.file)
		u.spool.bundles[b.name()] = true
	}
	return err
}

func (u *Uplink) removeBundle(file string) error {
	delete(u.spool.bundles, file)
	return os.RemoveAll(u.archivePath(file))
}

func (u *Uplink) diskIsShort() bool {
	free, total, err := u.config.DiskRoom(u.config.Spool + archiveSuffix)
	return err == nil && free < min(largestReserve, total/10)
}

func encodeList(lines []string) []byte { return withSum([]byte(strings.Join(lines, "\n"))) }

// decodeList returns nil for one that is damaged or empty.
func decodeList(data []byte) []string {
	if withoutSum(data) == nil {
		return nil
	}
	return strings.Split(string(withoutSum(data)), "\n")
}
