package relay

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// Each file of the journal gets a copy of all held values, a few lines at a time between the writes, so that none of those waits long.
// Once the copy is whole, and the queue has passed the file's start, the earlier files are deleted.

const (
	// fileFor is how long one file is written, unless it grows to largestFile first.
	fileFor, largestFile = 10 * time.Minute, 256 << 20
	// mostUnwritten bounds the bytes that wait for a disk that hangs.
	mostUnwritten = 32 << 20
	// diskPatience is how long a write waits for the disk before it is told to retry.
	diskPatience = 2 * time.Second
	// copiedAtOnce is how many bytes of held values go with one sync.
	copiedAtOnce = 4 * relayed.FullChunk
)

var errBacklog = errors.New("too many samples are waiting for the disk")

// A journal is guarded by the relay's lock, but for its files, which only keepJournal uses.
type journal struct {
	due       chan struct{}
	unwritten []byte
	// era grows with each file and each loss. A series is defined again in each, so no record depends on one that may be gone.
	era uint32
	// synced is the place up to which all is on the disk or lost. lost is the last that was, and failure says why.
	synced, lost uint64
	failure      error
	// added is the place of the last record so far, and saved that of the last which is known to be on the disk.
	added, saved uint64
	// ended is closed when the next round has, and began is when the present one did, if there is one.
	ended chan struct{}
	began time.Time
	// uncopied has the lines whose held values the newest file lacks.
	uncopied []*line

	files files
}

type files struct {
	dir     string
	numbers []int // ascending
	// open is the last of them, and size how much of it is synced.
	open  *os.File
	size  int64
	begun time.Time
	// whole is when it had all the held values, or zero.
	whole time.Time
	sync  func(*os.File) error
}

func (j *journal) add(kind recordKind, place uint64, chunk []byte) {
	j.unwritten, j.added = appendRecord(j.unwritten, kind, place, chunk), place
	signal(j.due)
}

// awaitDisk returns nil once the places from first to last are synced.
func (r *Relay) awaitDisk(first, last uint64) error {
	giveUp := time.NewTimer(diskPatience)
	defer giveUp.Stop()
	for j := r.journal; ; {
		r.mu.Lock()
		synced, lost, failure, ended, began := j.synced, j.lost, j.failure, j.ended, j.began
		r.mu.Unlock()
		switch {
		case lost >= first:
			return failure
		case synced >= last:
			return nil
		case !began.IsZero() && time.Since(began) >= diskPatience: // A disk that hangs would hold up each write in turn.
			return feed.ErrSlowDisk
		}
		select {
		case <-ended:
		case <-giveUp.C:
			return feed.ErrSlowDisk
		}
	}
}

// loseLocked gives up all that is not synced. Its senders are told to retry.
func (r *Relay) loseLocked(why error) {
	j := r.journal
	if len(r.logging.Bytes) > 0 { // It may rely on a definition that is lost.
		r.seal(r.place + 1)
		r.logging.Reset()
	}
	j.unwritten, j.lost, j.failure = nil, r.place, why
	r.beginEraLocked()
}

func (r *Relay) beginEraLocked() {
	r.journal.era++
	r.journal.uncopied = slices.AppendSeq(make([]*line, 0, len(r.lines)), maps.Values(r.lines))
}

// keepJournal plays rounds until ctx ends. All that comes during one sync shares the next.
func (r *Relay) keepJournal(ctx context.Context) {
	j, warning := r.journal, rate.Sometimes{Interval: time.Minute}
	defer func() { j.files.open.Close() }() // All that was confirmed is synced.
	idle := time.NewTicker(time.Second)
	defer idle.Stop()
	for spare := []byte(nil); ctx.Err() == nil; {
		var err error
		spare, err = r.round(spare[:0])
		if err != nil {
			warning.Do(func() { r.config.Logger.Error("cannot save samples, so pollers are told to retry", "error", err) })
			_ = clock.Sleep(ctx, 100*time.Millisecond) // The loop ends with ctx.
		}
		select {
		case <-ctx.Done():
		case <-j.due:
		case <-idle.C:
		}
	}
}

// round writes and syncs what waits. It takes an empty buffer, and returns another.
func (r *Relay) round(spare []byte) ([]byte, error) {
	j, f := r.journal, &r.journal.files
	r.mu.Lock()
	r.copyHeldLocked()
	// A file is ended only once it is whole, so the journal has at most two, and those of runs that were too short.
	ends := f.open == nil || len(f.numbers) == 1 && (time.Since(f.begun) > fileFor || f.size > largestFile) && !f.whole.IsZero()
	if ends {
		r.commitLocked()
		r.beginEraLocked()
		signal(j.due)
	}
	records, through, era, copied := j.unwritten, r.place, j.era, len(j.uncopied) == 0
	added := j.added
	j.unwritten, j.began = spare, time.Now()
	r.mu.Unlock()

	var err error
	if f.open == nil {
		err, ends = f.begin(), false
	}
	if err == nil {
		err = f.write(records)
	}
	if err == nil && ends {
		f.open.Close()
		f.open = nil
		err = f.begin()
	}

	r.mu.Lock()
	if err != nil {
		r.loseLocked(err)
	} else if len(records) > 0 {
		j.saved = added
	}
	if j.era != era || !copied {
		f.whole = time.Time{}
	} else if f.whole.IsZero() {
		f.whole = time.Now()
	}
	j.synced, j.began = through, time.Time{}
	close(j.ended)
	j.ended = make(chan struct{})
	r.mu.Unlock()
	if cap(records) > 2*copiedAtOnce {
		records = nil
	}
	return records, cmp.Or(err, f.dropEarlier())
}

// copyHeldLocked adds some of the held values that the newest file lacks.
func (r *Relay) copyHeldLocked() {
	j := r.journal
	if len(j.uncopied) == 0 {
		return
	}
	r.commitLocked() // The values include those samples, so they must come after them.
	var chunk, spells relayed.Chunk
	var paces []byte
	before := new(series)
	flush := func() {
		j.add(recordHeld, r.place, chunk.Bytes)
		j.add(recordPaces, r.place, paces)
		j.add(recordSpells, r.place, spells.Bytes)
		chunk.Reset()
		spells.Reset()
		paces, before = paces[:0], new(series)
	}
	for start := len(j.unwritten); len(j.uncopied) > 0 && len(j.unwritten)-start < copiedAtOnce; j.uncopied = j.uncopied[1:] {
		for _, s := range j.uncopied[0].series {
			s.addHeld(&chunk)
			s.addSpells(&spells)
			paces = s.appendPace(paces, before)
			s.loggedIn, before = j.era, s
			if max(len(chunk.Bytes), len(paces), len(spells.Bytes)) >= relayed.FullChunk {
				flush()
			}
		}
	}
	flush()
	if len(j.uncopied) == 0 {
		j.uncopied = nil
	}
}

func (f *files) begin() error {
	number := 1
	if len(f.numbers) > 0 {
		number += f.numbers[len(f.numbers)-1]
	}
	file, err := os.OpenFile(filePath(f.dir, number), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := durable.SyncDir(f.dir); err != nil {
		return errors.Join(err, file.Close())
	}
	f.numbers, f.open, f.size, f.begun, f.whole = append(f.numbers, number), file, 0, time.Now(), time.Time{}
	return nil
}

// write leaves the file as it was if it fails, or else ends it: a part of a record must be a file's last.
func (f *files) write(records []byte) error {
	if len(records) == 0 {
		return nil
	}
	_, err := f.open.WriteAt(records, f.size)
	if err == nil {
		err = f.sync(f.open)
	}
	if err == nil {
		f.size += int64(len(records))
	} else if f.open.Truncate(f.size) != nil {
		f.open.Close()
		f.open = nil
	}
	return err
}

// dropEarlier deletes the files that the newest has made needless.
func (f *files) dropEarlier() error {
	if f.whole.IsZero() || time.Since(f.begun) < queuedFor {
		return nil
	}
	for ; len(f.numbers) > 1; f.numbers = f.numbers[1:] {
		if err := os.RemoveAll(filePath(f.dir, f.numbers[0])); err != nil {
			return err
		}
	}
	return nil
}
