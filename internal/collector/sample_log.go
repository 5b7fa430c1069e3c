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
	// mostUnwritten bounds the bytes that wait for a disk that hangs.
	mostUnwritten = 8 << 20
	// manyUnwritten are written without waiting for the end of their write, which may have more than mostUnwritten.
	manyUnwritten = 1 << 20
	// findingsRetry is how soon findings are written again after a failure.
	findingsRetry = time.Second
)

// A sampleLog keeps what pollers have written for the windows that are still open, so that no crash or power cut loses it.
// A write is confirmed once its samples are synced. All that come during one sync share the next.
type sampleLog struct {
	dir string
	due chan struct{}
	// retake is done once, and leaves the last run's files in retaken.
	retake  sync.Once
	retaken map[int64][]string

	mu    sync.Mutex
	queue sampleQueue
	// findings are the prober's that no round has saved yet. Nobody would send them again, so each round adds them to the queue.
	findings []loggedRun
	// added says that samples have come since the last round began.
	added bool
	// reported is the last window that takes no more samples, and dropped the last that needs its samples no more.
	reported, dropped int64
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

// loggingSink is the collector as pollers' writes see it. Kafka's samples can be read again, and of probes only the findings are logged.
type loggingSink struct{ *Collector }

// Take implements feed.Sink.
func (c loggingSink) Take(samples []feed.Sample, local bool, receipt *feed.Receipt) {
	c.take(samples, local, receipt, c.sampleLog != nil)
}

// logLocked notes samples that wait for their window's close. They must stay as they are until the lock is let go.
func (c *Collector) logLocked(samples []feed.Sample, at *sampleTime) {
	c.logging = append(c.logging, loggedRun{at.window, at.nanos, samples})
}

// testedValue returns a taken sample's value. A sum of deltas is moved to go on from its series' last total, so the next run can take it as it is.
func testedValue(s *feed.Sample) float64 {
	if s.Sum == nil {
		return s.Value
	}
	return s.Value + s.Route.(*route).stream.Base()
}

// add queues some samples for the disk, and has the receipt of their write wait for them.
func (l *sampleLog) add(receipt *feed.Receipt, runs ...loggedRun) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if receipt.Synced == nil {
		receipt.Synced, receipt.Reported = l.awaiterLocked(), l.hasReported
	}
	l.added = true
	receipt.LastWindow = max(receipt.LastWindow, l.queueLocked(runs))
	if l.queue.unwritten() >= manyUnwritten {
		l.wake()
	}
}

// addFinding has the next round write a finding, and those after it until one succeeds or its window is reported.
func (l *sampleLog) addFinding(finding loggedRun) {
	l.mu.Lock()
	defer l.mu.Unlock()
	finding.window = max(finding.window, l.reported+1)
	l.findings = append(l.findings, finding)
	l.wake()
}

// keepFindingsLocked leaves out those of reported windows, which a crash would have reported twice.
func (l *sampleLog) keepFindingsLocked(findings []loggedRun) {
	l.findings = slices.DeleteFunc(findings, func(f loggedRun) bool { return f.window <= l.reported })
}

// queueLocked returns the last window in which any of the runs counts.
func (l *sampleLog) queueLocked(runs []loggedRun) (last int64) {
	for len(runs) > 0 {
		alike := 1
		for alike < len(runs) && runs[alike].window == runs[0].window {
			alike++
		}
		window := max(runs[0].window, l.reported+1)
		last = max(last, window)
		if !l.queue.add(window, runs[:alike]) {
			l.losses, l.failure = l.losses+1, errBacklog
		}
		runs = runs[alike:]
	}
	return last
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
	if !l.added && l.current != nil {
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
	dir := d.path(samplesFolder)
	return &sampleLog{dir: dir, queue: sampleQueue{dir: dir, open: map[int64]*windowQueue{}}, due: make(chan struct{}, 1), sync: (*os.File).Sync}
}

// seal logs late samples under the next window from now on. The caller holds the collector's lock, under which the test does the same.
func (l *sampleLog) seal(window int64) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reported, l.dropped = window, min(l.dropped, window) // Time may have been set back.
	l.keepFindingsLocked(l.findings)
}

func (l *sampleLog) lastSealed() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reported
}

// drop lets go of the sealed windows up to one.
func (l *sampleLog) drop(window int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropped = max(l.dropped, min(window, l.reported))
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
		c.retakeSamples()
		keeping.Go(func() { c.sampleLog.keep(ctx, c.sampleLog.retaken, c.logger) })
	}
	return func(saved bool) error {
		if keeping.Wait(); !saved || c.sampleLog == nil {
			return nil
		}
		return c.sampleLog.clear()
	}
}

// keep writes the samples until ctx ends. The last run's files go once the samples that were taken from them are written again.
// If some found no room, or a report that it owed is not on the disk yet, the files stay until their windows are dropped.
func (l *sampleLog) keep(ctx context.Context, retaken map[int64][]string, logger *slog.Logger) {
	files, warning := newSampleFiles(l.dir), rate.Sometimes{Interval: time.Minute}
	err := errors.Join(files.makeFolder(), l.write(files))
	if err != nil || l.hasLost() || l.awaitsSpool() {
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
		case <-l.retry():
		}
	}
	l.close()
}

// retry returns nil unless findings are waiting. A collector that only probes may have no other round before the close.
func (l *sampleLog) retry() <-chan time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.findings) == 0 {
		return nil
	}
	return time.After(findingsRetry)
}

func (l *sampleLog) close() {
	l.mu.Lock()
	open := l.queue.files()
	l.mu.Unlock()
	for _, file := range open {
		file.End()
	}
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
func (l *sampleLog) write(files *sampleFiles) error {
	l.mu.Lock()
	losses, findings := l.losses, l.findings
	l.queueLocked(findings)
	taken, syncFile := l.queue.cut(l.reported), l.sync
	taken.dropped, l.added, l.findings = l.dropped, false, nil
	l.current, l.next = cmp.Or(l.next, &round{done: make(chan struct{})}), nil
	l.current.began = time.Now()
	l.mu.Unlock()
	err, untidy := files.write(taken, syncFile)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue.settle(taken, err == nil)
	if err != nil { // That also refuses the writes that have come meanwhile.
		l.losses, l.failure = l.losses+1, err
	}
	if l.losses > losses {
		l.keepFindingsLocked(append(findings, l.findings...))
	}
	l.current.began, l.current.losses, l.current.failure = time.Time{}, l.losses, l.failure
	close(l.current.done)
	return errors.Join(err, untidy)
}

// retakeSamples passes to the test what the last run had taken for windows that are still open. Every caller waits until that is done.
func (c *Collector) retakeSamples() {
	l := c.sampleLog
	l.retake.Do(func() {
		l.retaken = l.loggedWindows()
		for _, window := range slices.Sorted(maps.Keys(l.retaken)) {
			if l.hasReported(window) {
				continue
			}
			for _, path := range l.retaken[window] {
				readSamples(path, c.retakeSome)
			}
		}
	})
}

func (c *Collector) retakeSome(samples []feed.Sample) {
	c.mu.Lock()
	samples = c.takeFindingsLocked(samples, true)
	c.mu.Unlock()
	loggingSink{c}.Take(samples, false, new(feed.Receipt))
}

func (l *sampleLog) awaitsSpool() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dropped < l.reported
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
