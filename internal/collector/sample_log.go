package collector

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/durable"
)

const (
	// pageSamples is how many wait for the disk in one piece of memory, which is reused.
	pageSamples = 512
	// mostUnwritten bounds the samples that wait for a disk that hangs.
	mostUnwritten = 1 << 18
	// manyUnwritten are written without waiting for the end of their write, which may have more than mostUnwritten.
	manyUnwritten = 1 << 15
)

// A sampleLog keeps what pollers have written for the windows that are still open, so that no crash or power cut loses it.
// A write is confirmed once its samples are synced. All that come during one sync share the next.
type sampleLog struct {
	dir string
	due chan struct{}

	mu sync.Mutex
	// unwritten has so many samples, in pages of which all but the last are full. spare has empty ones.
	unwritten, spare [][]loggedSample
	count            int
	// reported is the last window that needs its samples no more.
	reported int64
	// next is the round that will write the unwritten samples, and current the last that has begun. Either may be nil.
	next, current *round
	// losses counts the times that samples were left off the disk, and failure says why the last were.
	losses  int
	failure error
	sync    func(*os.File) error
}

// A round writes and syncs all the samples that have come since the last began.
type round struct {
	began time.Time // zero once it has ended
	done  chan struct{}
	// These are the log's at its end.
	losses  int
	failure error
}

type loggedSample struct {
	series     *feed.Series // nil for a change of state, which only gives its window a file
	window, at int64
	value      float64
	word       string
}

// loggingSink is the collector as pollers' writes see it. Kafka's samples can be read again, and of probes only the findings are logged.
type loggingSink struct{ *Collector }

// Take implements feed.Sink.
func (c loggingSink) Take(samples []feed.Sample, local bool, receipt *feed.Receipt) {
	c.take(samples, local, receipt, c.sampleLog != nil)
}

// logLocked notes a sample that waits for its window's close. States that are sent on change have a log of their own, so they only give their window a file.
func (c *Collector) logLocked(s *feed.Sample, at time.Time, onChange bool) {
	logged := loggedSample{at: at.UnixNano()}
	if n := len(c.logging); n > 0 && c.logging[n-1].at == logged.at {
		logged.window = c.logging[n-1].window
	} else {
		logged.window = c.lineTable.assignment.Schedule().At(at)
	}
	if !onChange {
		logged.series, logged.value, logged.word = s.Series, testedValue(s), s.Word
	}
	c.logging = append(c.logging, logged)
}

// testedValue returns a taken sample's value. A sum of deltas is moved to go on from its series' last total, so the next run can take it as it is.
func testedValue(s *feed.Sample) float64 {
	if s.Sum == nil {
		return s.Value
	}
	return s.Value + s.Route.(*route).stream.Base()
}

// add queues some samples for the disk, and has the receipt of their write wait for them.
func (l *sampleLog) add(receipt *feed.Receipt, samples ...loggedSample) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if receipt.Synced == nil {
		receipt.Synced, receipt.Reported = l.awaiterLocked(), l.hasReported
	}
	for i := range samples {
		samples[i].window = max(samples[i].window, l.reported+1)
		receipt.LastWindow = max(receipt.LastWindow, samples[i].window)
	}
	if room := mostUnwritten - l.count; len(samples) > room {
		l.losses, l.failure, samples = l.losses+1, errBacklog, samples[:room]
	}
	for len(samples) > 0 {
		if l.count%pageSamples == 0 {
			l.unwritten = append(l.unwritten, l.emptyPageLocked())
		}
		page := &l.unwritten[len(l.unwritten)-1]
		taken := min(len(samples), pageSamples-len(*page))
		*page, samples, l.count = append(*page, samples[:taken]...), samples[taken:], l.count+taken
	}
	if l.count >= manyUnwritten {
		l.wake()
	}
}

func (l *sampleLog) emptyPageLocked() (page []loggedSample) {
	if len(l.spare) == 0 {
		return make([]loggedSample, 0, pageSamples)
	}
	page, l.spare = l.spare[len(l.spare)-1], l.spare[:len(l.spare)-1]
	return page
}

var errBacklog = errors.New("too many samples are waiting for the disk")

// awaiterLocked returns a function that waits for the samples which are added from now until its first call.
func (l *sampleLog) awaiterLocked() func() error {
	losses := l.losses
	last := sync.OnceValue(l.lastRound)
	return func() error {
		r := last()
		select {
		case <-r.done:
		case <-time.After(l.patience()):
		}
		select {
		case <-r.done:
		default:
			return feed.ErrSlowDisk
		}
		if r.losses > losses {
			return r.failure
		}
		return nil
	}
}

// lastRound returns the round after which all the samples so far have been written.
func (l *sampleLog) lastRound() *round {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unwritten) == 0 && l.current != nil {
		return l.current
	}
	if l.next == nil {
		l.next = &round{done: make(chan struct{})}
	}
	l.wake()
	return l.next
}

// patience is how long a write waits for the disk. One that hangs would hold up each write in turn, so they are then refused at once.
func (l *sampleLog) patience() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current != nil && !l.current.began.IsZero() && time.Since(l.current.began) >= diskPatience {
		return 0
	}
	return diskPatience
}

func newSampleLog(d disk) *sampleLog {
	if d == "" {
		return nil
	}
	return &sampleLog{dir: d.path(samplesFolder), due: make(chan struct{}, 1), sync: (*os.File).Sync}
}

// drop lets go of the windows up to one.
func (l *sampleLog) drop(reported int64) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reported = reported
	l.wake()
}

func (l *sampleLog) wake() {
	select {
	case l.due <- struct{}{}:
	default:
	}
}

// startSampleLog keeps the log until ctx ends. end waits for that, and deletes the log if the last save has its samples.
func (c *Collector) startSampleLog(ctx context.Context) (end func(saved bool) error) {
	var keeping sync.WaitGroup
	if c.sampleLog != nil {
		retaken := c.retakeSamples()
		keeping.Go(func() { c.sampleLog.keep(ctx, retaken, c.logger) })
	}
	return func(saved bool) error {
		if keeping.Wait(); !saved || c.sampleLog == nil {
			return nil
		}
		return c.sampleLog.clear()
	}
}

// keep writes the samples until ctx ends. The last run's files go once the samples that were taken from them are written again.
// If some found no room, in memory or on the disk, the files stay until their windows are reported.
func (l *sampleLog) keep(ctx context.Context, retaken map[int64][]string, logger *slog.Logger) {
	files, warning := newSampleFiles(l.dir), rate.Sometimes{Interval: time.Minute}
	err := errors.Join(files.makeFolder(), l.write(files))
	if err != nil || l.hasLost() {
		files.inherit(retaken)
	} else {
		for _, path := range slices.Concat(slices.Collect(maps.Values(retaken))...) {
			err = errors.Join(err, os.RemoveAll(path))
		}
		err = errors.Join(err, l.clearFirstFormat())
	}
	for err = errors.Join(err, durable.SyncDir(l.dir)); ctx.Err() == nil; err = l.write(files) {
		if err != nil {
			warning.Do(func() {
				logger.Error("cannot save the samples of open windows, so pollers are told to retry", "error", err)
			})
		}
		select {
		case <-ctx.Done():
		case <-l.due:
		}
	}
	files.close()
}

func (l *sampleLog) firstFormatDir() string {
	return filepath.Join(filepath.Dir(l.dir), firstSamplesFolder)
}

func (l *sampleLog) clearFirstFormat() error {
	return errors.Join(os.RemoveAll(l.firstFormatDir()), durable.SyncDir(filepath.Dir(l.dir)))
}

func (l *sampleLog) clear() error {
	return errors.Join(os.RemoveAll(l.dir), os.RemoveAll(l.firstFormatDir()))
}

// write plays one round.
func (l *sampleLog) write(files *sampleFiles) (err error) {
	l.mu.Lock()
	pages, reported, syncFile := l.unwritten, l.reported, l.sync
	l.unwritten, l.count = nil, 0
	l.current, l.next = cmp.Or(l.next, &round{done: make(chan struct{})}), nil
	l.current.began = time.Now()
	l.mu.Unlock()
	for i, page := range pages {
		if err == nil {
			err = files.add(page)
		}
		clear(page)
		pages[i] = page[:0]
	}
	l.mu.Lock()
	l.spare = append(l.spare, pages[:min(len(pages), max(0, 3*manyUnwritten/pageSamples-len(l.spare)))]...)
	l.mu.Unlock()
	syncErr, untidy := files.sync(syncFile, reported)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err = errors.Join(err, syncErr); err != nil {
		l.losses, l.failure = l.losses+1, err
	}
	l.current.began, l.current.losses, l.current.failure = time.Time{}, l.losses, l.failure
	close(l.current.done)
	return errors.Join(err, untidy)
}

// retakeSamples passes to the test what the last run had taken when it crashed, and returns its files.
func (c *Collector) retakeSamples() map[int64][]string {
	logged := c.sampleLog.loggedWindows()
	for _, window := range slices.Sorted(maps.Keys(logged)) {
		for _, path := range logged[window] {
			if !c.sampleLog.hasReported(window) {
				readSamples(path, func(samples []feed.Sample) {
					c.mu.Lock()
					samples = c.takeFindingsLocked(samples, true)
					c.mu.Unlock()
					loggingSink{c}.Take(samples, false, new(feed.Receipt))
				})
			}
		}
	}
	return logged
}

func (l *sampleLog) hasLost() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.losses > 0
}

func (l *sampleLog) hasReported(window int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return window <= l.reported
}
