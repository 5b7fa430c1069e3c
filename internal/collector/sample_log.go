package collector

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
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
	// syncPatience is how long a poller waits for the disk, in one write or in a run of them.
	// To hold it up for longer would lose more samples than a power cut does.
	syncPatience = time.Second / 2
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
	// busy is by how much the disk's work has outlasted its rest of late. Its rest began at idleSince.
	busy      time.Duration
	idleSince time.Time

	mu        sync.Mutex
	unwritten []loggedSample
	// reported is the last window that needs its samples no more.
	reported int64
	// next is closed once the unwritten samples are on the disk, and current once those before them are. Either may be nil.
	next, current chan struct{}
	// slow says that nobody waits for the disk, until it has time to spare again.
	slow bool
	sync func(*os.File) error
}

type loggedSample struct {
	series     *feed.Series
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
	dirty   bool  // it has samples that are not synced
	failure error // after which nothing is added, since pages make no sense without those before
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

// loggingSink is the collector as pollers' writes see it. Kafka's samples can be read again, and probes are sent again.
type loggingSink struct{ *Collector }

// Take implements feed.Sink.
func (c loggingSink) Take(samples []feed.Sample, local bool, receipt *feed.Receipt) {
	if c.sampleLog == nil {
		c.Collector.Take(samples, local, receipt)
		return
	}
	l, schedule := c.sampleLog, c.schedule()
	c.take(samples, local, receipt, func(s *feed.Sample, at time.Time) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if s.Sum == nil && len(l.unwritten) < mostUnwritten { // The next run adds up its own totals.
			l.unwritten = append(l.unwritten, loggedSample{s.Series, max(schedule.At(at), l.reported+1), at.UnixNano(), s.Value, s.Word})
		}
		if len(l.unwritten) == mostReused { // One write may have more than mostUnwritten.
			l.wake()
		}
	})
	receipt.Synced = l.await
}

// await returns once the samples so far are on the disk, unless that fails or is too slow.
func (l *sampleLog) await() {
	l.mu.Lock()
	done, slow := l.current, l.slow
	if len(l.unwritten) > 0 {
		if l.next == nil {
			l.next = make(chan struct{})
		}
		done = l.next
		l.wake()
	}
	l.mu.Unlock()
	if done == nil || slow {
		return
	}
	select {
	case <-done:
	case <-time.After(syncPatience):
		l.mu.Lock()
		defer l.mu.Unlock()
		l.slow = true
	}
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
	err := errors.Join(os.MkdirAll(l.dir, 0o777), durable.SyncDir(filepath.Dir(l.dir)), l.write(files))
	for _, path := range retaken {
		err = errors.Join(err, os.RemoveAll(path))
	}
	for err = errors.Join(err, durable.SyncDir(l.dir)); ctx.Err() == nil; err = l.write(files) {
		if err != nil {
			warning.Do(func() { logger.Error("cannot save the samples of open windows", "error", err) })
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

func (l *sampleLog) clear() error { return os.RemoveAll(l.dir) }

func (l *sampleLog) write(files map[int64]*sampleFile) (err error) {
	l.mu.Lock()
	samples, reported := l.unwritten, l.reported
	l.unwritten, l.spareSamples = l.spareSamples, nil
	l.current, l.next = cmp.Or(l.next, make(chan struct{})), nil
	syncFile, began, relisted := l.sync, time.Now(), false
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
			err = cmp.Or(err, files[s.window].flush())
		}
	}
	for window, f := range files {
		if window <= reported {
			err = errors.Join(err, f.Close(), os.Remove(f.Name()))
			delete(files, window)
			l.spareFile, relisted = f, true
		} else if f.dirty {
			err, f.dirty = errors.Join(err, f.flush(), syncFile(f.File)), false
		}
	}
	if relisted { // A file that came back would have its faults reported twice.
		err = errors.Join(err, durable.SyncDir(l.dir))
	}
	if clear(samples); cap(samples) <= mostReused {
		l.spareSamples = samples[:0]
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.current)
	l.busy, l.idleSince = min(max(0, l.busy-began.Sub(l.idleSince))+time.Since(began), 2*syncPatience), time.Now()
	if l.slow = l.busy >= syncPatience; l.slow {
		return errors.Join(err, errSlowDisk)
	}
	return err
}

func (l *sampleLog) create(window int64) (*sampleFile, error) {
	file, err := os.CreateTemp(l.dir, strconv.FormatInt(window, 10)+"-") // The last run may have one for this window.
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

func (f *sampleFile) flush() error {
	if f.failure == nil && len(f.page.Series) > 0 {
		f.failure = f.encoder.Encode(&f.page)
	}
	f.page = f.page.emptied()
	return f.failure
}

func (f *sampleFile) add(s loggedSample) {
	p := &f.page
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
	entries, _ := os.ReadDir(c.sampleLog.dir) // A clean stop leaves no folder.
	for _, entry := range entries {
		path := filepath.Join(c.sampleLog.dir, entry.Name())
		readSamples(path, func(samples []feed.Sample) { loggingSink{c}.Take(samples, false, new(feed.Receipt)) })
		paths = append(paths, path)
	}
	return paths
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
