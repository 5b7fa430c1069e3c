package uplink

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// The spool has a file for each report that the cluster may still need, so that a restart loses none. Sending never waits for it.
// A file has a byte of format, when its silence began in milliseconds, the size of its
// addresses, those, the report, and a checksum of it all.
// Each list that those reports are on has a file too, with a name in each row, and a checksum.

const (
	spoolFormat = 1
	// These bits of the byte of format stand for pending.guessed and afterReset.
	guessedBit, afterResetBit = 0x80, 0x40

	listPrefix = "lines-"
	// spoolDelay is how long a report without a clear fault stays in memory only. By then most are no longer needed, which spares the disk.
	spoolDelay = 3 * time.Second
)

// spool is used only by keepSpool, once the Uplink runs.
type spool struct {
	dir string
	// written has what is in each window's file.
	written map[int64]pending
	// listed has the epochs whose lists have files.
	listed map[uint64]bool
	// bundles has the names of the archive's files.
	bundles map[string]bool
	due     chan struct{}
}

func (s *spool) path(window int64) string { return filepath.Join(s.dir, strconv.FormatInt(window, 10)) }

func (s *spool) listPath(epoch uint64) string {
	return filepath.Join(s.dir, listPrefix+strconv.FormatUint(epoch, 10))
}

func withSum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// withoutSum returns nil for data that is damaged.
func withoutSum(data []byte) []byte {
	if end := len(data) - crc32.Size; end > 0 && binary.BigEndian.Uint32(data[end:]) == crc32.ChecksumIEEE(data[:end]) {
		return data[:end]
	}
	return nil
}

// wake has the files brought up to date. It never blocks.
func (s *spool) wake() {
	select {
	case s.due <- struct{}{}:
	default:
	}
}

func spoolFormatOf(guessed, afterReset bool) byte {
	format := byte(spoolFormat)
	if guessed {
		format |= guessedBit
	}
	if afterReset {
		format |= afterResetBit
	}
	return format
}

func encodeSpooled(p pending) []byte {
	data := binary.BigEndian.AppendUint64([]byte{spoolFormatOf(p.guessed, p.afterReset)}, uint64(p.silenced.UnixMilli()))
	data = append(binary.BigEndian.AppendUint32(data, uint32(len(p.blamed))), p.blamed...)
	return withSum(append(data, p.frame[wire.HeaderSize:]...))
}

func decodeSpooled(data []byte) (*pending, error) {
	const header = 13
	data = withoutSum(data)
	end := len(data)
	if end < header || data[0]&^(guessedBit|afterResetBit) != spoolFormat || binary.BigEndian.Uint32(data[9:]) > uint32(end-header) {
		return nil, errors.New("it is damaged, or in a format that this build does not know")
	}
	start := header + int(binary.BigEndian.Uint32(data[9:]))
	epoch, window, _, err := wire.SplitReport(data[start:end])
	silenced := time.UnixMilli(int64(binary.BigEndian.Uint64(data[1:])))
	return &pending{
		window: window, epoch: epoch, silenced: silenced, frame: wire.Frame(wire.KindReport, data[start:end]),
		inherited: true, blamed: data[header:start], held: !silenced.IsZero(), guessed: data[0]&guessedBit != 0, afterReset: data[0]&afterResetBit != 0,
	}, err
}

// loadSpool takes over the reports of the last run. One that cannot be read is given up, as if it had never been made.
func (u *Uplink) loadSpool() {
	u.spool = spool{dir: u.config.Spool, written: map[int64]pending{}, listed: map[uint64]bool{}, bundles: map[string]bool{}, due: make(chan struct{}, 1)}
	files, err := os.ReadDir(u.spool.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		u.config.Logger.Error("cannot read the saved reports", "error", err)
	}
	lists := map[uint64][]string{}
	for _, file := range files {
		path := filepath.Join(u.spool.dir, file.Name())
		data, unread := os.ReadFile(path)
		if epoch, err := strconv.ParseUint(strings.TrimPrefix(file.Name(), listPrefix), 10, 64); err == nil && path == u.spool.listPath(epoch) && withoutSum(data) != nil {
			lists[epoch], u.spool.listed[epoch] = decodeList(data), true
			continue
		}
		p, err := decodeSpooled(data)
		if err != nil || path != u.spool.path(p.window) { // A crash can leave a draft.
			u.config.Logger.Warn("dropping a file that is no saved report", "file", path, "error", errors.Join(unread, err, os.Remove(path)))
			continue
		}
		u.pending, u.spool.written[p.window] = append(u.pending, p), *p
	}
	for _, p := range u.pending {
		p.lines = lists[p.epoch]
	}
	slices.SortFunc(u.pending, func(a, b *pending) int { return int(a.window - b.window) })
}

// keepSpool writes once more when ctx ends.
func (u *Uplink) keepSpool(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	for stopping := false; !stopping; {
		select {
		case <-ctx.Done():
			stopping = true
		case <-u.spool.due:
		}
		passed := u.spooling.beginPass()
		reports := u.spoolable(stopping)
		unarchived := u.mirrorArchive()
		u.keepUnarchived(reports)
		if err := errors.Join(unarchived, u.spool.mirror(reports)); err != nil {
			warning.Do(func() { u.config.Logger.Error("cannot save the reports that the cluster still needs", "error", err) })
		}
		passed() // After a failure too: on a full disk, what the caller then deletes makes room for the next pass.
	}
}

// spoolable returns the reports that should be on the disk by now, or all.
func (u *Uplink) spoolable(all bool) map[int64]pending {
	u.mu.Lock()
	defer u.mu.Unlock()
	reports := map[int64]pending{}
	for _, p := range u.pending {
		if p.thawed {
			continue
		}
		if all || !time.Now().Before(p.spoolAt) || u.spool.written[p.window].frame != nil {
			reports[p.window] = *p
		}
	}
	return reports
}

// keepUnarchived adds the saved reports that have left for a bundle with no file yet. Their own files go only once it has one.
func (u *Uplink) keepUnarchived(reports map[int64]pending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, b := range u.archive {
		if b.file != "" {
			continue
		}
		for window, p := range u.spool.written {
			_, taken := reports[window]
			if dated := window + b.shift; !taken && b.first <= dated && dated <= b.last {
				reports[window] = p
			}
		}
	}
}

// mirror makes the files match the reports. Needless files go first, to make room.
// But a report that was dated by a guess may only have moved to another window, so its file stays until the others are written.
func (s *spool) mirror(reports map[int64]pending) error {
	failure := s.prune(reports, func(was pending) bool { return !was.guessed })
	if err := errors.Join(s.writeLists(reports), s.write(reports)); err != nil {
		return errors.Join(failure, err)
	}
	return errors.Join(failure, s.prune(reports, func(pending) bool { return true }), s.pruneLists(reports))
}

func (s *spool) prune(reports map[int64]pending, mayGo func(was pending) bool) (failure error) {
	for window, was := range s.written {
		if _, needed := reports[window]; !needed && mayGo(was) {
			failure = errors.Join(failure, os.RemoveAll(s.path(window)))
			delete(s.written, window)
		}
	}
	return failure
}

func (s *spool) write(reports map[int64]pending) error {
	for window, p := range reports {
		if was := s.written[window]; bytes.Equal(was.frame, p.frame) && was.guessed == p.guessed {
			continue
		}
		if err := durable.Replace(s.path(window), 0o666, durable.Bytes(encodeSpooled(p))); err != nil {
			return err
		}
		s.written[window] = p
	}
	return nil
}

func (s *spool) writeLists(reports map[int64]pending) error {
	for _, p := range reports {
		if len(p.lines) == 0 || s.listed[p.epoch] {
			continue
		}
		if err := durable.Replace(s.listPath(p.epoch), 0o666, durable.Bytes(encodeList(p.lines))); err != nil {
			return err
		}
		s.listed[p.epoch] = true
	}
	return nil
}

// pruneLists keeps the last list until a report is on another. A fault would otherwise have it written in every window.
func (s *spool) pruneLists(reports map[int64]pending) (failure error) {
	needed := map[uint64]bool{}
	for _, p := range reports {
		needed[p.epoch] = true
	}
	for epoch := range s.listed {
		if len(needed) > 0 && !needed[epoch] {
			failure = errors.Join(failure, os.RemoveAll(s.listPath(epoch)))
			delete(s.listed, epoch)
		}
	}
	return failure
}
