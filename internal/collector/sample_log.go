package collector

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/durable"
)

const (
	// samplesFolder, in the data folder, has a file for each open window. Its name has the number of their format.
	samplesFolder = "samples-1"
	// pageSamples is the most that one page has, which keeps the encoder's buffers small.
	pageSamples = 512
	// mostUnwritten bounds the samples that wait for a disk that hangs.
	mostUnwritten = 1 << 18
	// mostReused is the most samples for which room is kept between writes.
	mostReused = 1 << 15
)

// A sampleLog keeps what pollers have written for the windows that are still open, so that no crash or power cut loses it.
// A write is confirmed once its samples are synced. All that come during one sync share the next.
type sampleLog struct {
	dir string
	due chan struct{}

	// Only write uses these. It reuses them, since a collector has so little room for garbage that any is costly.
	spareSamples []loggedSample
	spareFile    *sampleFile
	// ended has the paths of the files that have failed, by window. What they had synced before is still needed.
	ended map[int64][]string

	mu        sync.Mutex
	unwritten []loggedSample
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

// A sampleFile is a gob stream of samplePages.
type sampleFile struct {
	*os.File
	encoder *gob.Encoder
	numbers map[*feed.Series]int
	page    samplePage
	dirty   bool // it has samples that are not synced
	synced  bool // it has some that are
	// failure ends the file. After a failed sync the system may have dropped some of it, though a later sync succeeds,
	// and pages make no sense without those before.
	failure error
}

// A samplePage has some samples, in columns. They refer to series by the order in which the file's pages have named them.
type samplePage struct {
	Subjects []feed.Subject
	Names    []feed.Name
	Series   []int
	Times    []int64
	Values   []float64
	Words    []string
}

// loggingSink is the collector as pollers' writes see it. Kafka's samples can be read again, and of probes only the findings are logged.
type loggingSink struct{ *Collector }

// Take implements feed.Sink.
func (c loggingSink) Take(samples []feed.Sample, local bool, receipt *feed.Receipt) {
	if c.sampleLog == nil {
		c.Collector.Take(samples, local, receipt)
		return
	}
	l, schedule := c.sampleLog, c.schedule()
	c.take(samples, local, receipt, func(s *feed.Sample, at time.Time) {
		if s == nil {
			l.add(loggedSample{window: schedule.At(at)}, receipt)
			return
		}
		l.add(loggedSample{s.Series, schedule.At(at), at.UnixNano(), testedValue(s), s.Word}, receipt)
	})
}

// testedValue returns a taken sample's value. A sum of deltas is moved to go on from its series' last total, so the next run can take it as it is.
func testedValue(s *feed.Sample) float64 {
	if s.Sum == nil {
		return s.Value
	}
	return s.Value + s.Route.(*route).stream.Base()
}

// add queues a sample for the disk, and has the receipt of its write wait for it.
func (l *sampleLog) add(s loggedSample, receipt *feed.Receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if receipt.Synced == nil {
		receipt.Synced, receipt.Reported = l.awaiterLocked(), l.hasReported
	}
	s.window = max(s.window, l.reported+1)
	receipt.LastWindow = max(receipt.LastWindow, s.window)
	if len(l.unwritten) == mostUnwritten {
		l.losses, l.failure = l.losses+1, errBacklog
		return
	}
	l.unwritten = append(l.unwritten, s)
	if len(l.unwritten) == mostReused { // One write may have more than mostUnwritten.
		l.wake()
	}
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
func (l *sampleLog) keep(ctx context.Context, retaken []string, logger *slog.Logger) {
	files, warning := map[int64]*sampleFile{}, rate.Sometimes{Interval: time.Minute}
	err := errors.Join(l.makeFolder(), l.write(files))
	for _, path := range retaken {
		if err == nil {
			err = os.RemoveAll(path)
		}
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
	for _, f := range files {
		f.Close()
	}
}

func (l *sampleLog) makeFolder() error {
	return errors.Join(os.MkdirAll(l.dir, 0o777), durable.SyncDir(filepath.Dir(l.dir)))
}

func (l *sampleLog) clear() error { return os.RemoveAll(l.dir) }

func (l *sampleLog) write(files map[int64]*sampleFile) (err error) {
	l.mu.Lock()
	samples, reported := l.unwritten, l.reported
	l.unwritten, l.spareSamples = l.spareSamples, nil
	l.current, l.next = cmp.Or(l.next, &round{done: make(chan struct{})}), nil
	l.current.began = time.Now()
	syncFile, relisted := l.sync, false
	l.mu.Unlock()
	for _, s := range samples {
		if files[s.window] == nil {
			file, failed := l.create(s.window)
			if failed != nil {
				err = failed
				break
			}
			files[s.window], relisted = file, true
		}
		if files[s.window].add(s); len(files[s.window].page.Series) == pageSamples {
			files[s.window].flush()
		}
	}
	for window, f := range files {
		if f.dirty {
			err = errors.Join(err, f.sync(syncFile))
		}
		if window <= reported || f.failure != nil {
			l.end(window, f)
			delete(files, window)
		}
	}
	removed, untidy := l.removeEnded(reported)
	if relisted || removed { // A file that came back would have its faults reported twice.
		err = errors.Join(err, durable.SyncDir(l.dir))
	}
	if clear(samples); cap(samples) <= mostReused {
		l.spareSamples = samples[:0]
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.losses, l.failure = l.losses+1, err
	}
	l.current.began, l.current.losses, l.current.failure = time.Time{}, l.losses, l.failure
	close(l.current.done)
	return errors.Join(err, untidy)
}

// end closes a window's file. Any further samples go to another.
func (l *sampleLog) end(window int64, f *sampleFile) {
	f.Close() // What matters of it has been synced.
	l.spareFile = f
	if f.failure != nil && !f.synced && os.Remove(f.Name()) == nil { // A disk that keeps failing would get a file for each write.
		return
	}
	if l.ended == nil {
		l.ended = map[int64][]string{}
	}
	l.ended[window] = append(l.ended[window], f.Name())
}

func (l *sampleLog) removeEnded(reported int64) (removed bool, err error) {
	for window, paths := range l.ended {
		if window > reported {
			continue
		}
		for _, path := range paths {
			err = errors.Join(err, os.Remove(path))
		}
		delete(l.ended, window)
		removed = true
	}
	return removed, err
}

func (l *sampleLog) create(window int64) (*sampleFile, error) {
	file, err := os.CreateTemp(l.dir, strconv.FormatInt(window, 10)+"-") // The last run may have one for this window.
	if errors.Is(err, fs.ErrNotExist) {                                  // The disk may have been full at the start.
		err = errors.Join(err, l.makeFolder())
	}
	if err != nil {
		return nil, err
	}
	old := cmp.Or(l.spareFile, &sampleFile{numbers: map[*feed.Series]int{}})
	l.spareFile = nil
	clear(old.numbers)
	return &sampleFile{File: file, encoder: gob.NewEncoder(file), numbers: old.numbers, page: old.page.emptied()}, nil
}

func (p *samplePage) emptied() samplePage {
	return samplePage{p.Subjects[:0], p.Names[:0], p.Series[:0], p.Times[:0], p.Values[:0], p.Words[:0]}
}

func (f *sampleFile) flush() {
	if f.failure == nil && len(f.page.Series) > 0 {
		f.failure = f.encoder.Encode(&f.page)
	}
	f.page = f.page.emptied()
}

func (f *sampleFile) sync(syncFile func(*os.File) error) error {
	f.flush()
	if f.failure == nil {
		f.failure = syncFile(f.File)
	}
	f.dirty, f.synced = false, f.synced || f.failure == nil
	return f.failure
}

func (f *sampleFile) add(s loggedSample) {
	p := &f.page
	if s.series == nil {
		f.dirty = f.dirty || !f.synced
		return
	}
	f.dirty = true
	number, named := f.numbers[s.series]
	if !named {
		number, p.Subjects, p.Names = len(f.numbers), append(p.Subjects, *s.series.Subject), append(p.Names, *s.series.Name)
		f.numbers[s.series] = number
	}
	p.Series, p.Times, p.Values, p.Words = append(p.Series, number), append(p.Times, s.at), append(p.Values, s.value), append(p.Words, s.word)
}

// retakeSamples passes to the test what the last run had taken when it crashed, and returns its files.
func (c *Collector) retakeSamples() (paths []string) {
	logged := c.sampleLog.loggedWindows()
	for _, window := range slices.Sorted(maps.Keys(logged)) {
		for _, path := range logged[window] {
			paths = append(paths, path)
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
	return paths
}

func (l *sampleLog) hasReported(window int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return window <= l.reported
}

// readSamples reads a file's pages up to the first that a crash has cut short.
func readSamples(path string, take func([]feed.Sample)) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	var series []*feed.Series
	for decoder := gob.NewDecoder(file); ; {
		var p samplePage
		if decoder.Decode(&p) != nil {
			return
		}
		for i := range min(len(p.Subjects), len(p.Names)) {
			series = append(series, &feed.Series{Subject: &p.Subjects[i], Name: &p.Names[i]})
		}
		samples := make([]feed.Sample, min(len(p.Series), len(p.Times), len(p.Values), len(p.Words)))
		for i := range samples {
			if uint(p.Series[i]) >= uint(len(series)) {
				return
			}
			samples[i] = feed.Sample{Series: series[p.Series[i]], Time: time.Unix(0, p.Times[i]), Value: p.Values[i], Word: p.Words[i]}
		}
		take(samples)
	}
}
