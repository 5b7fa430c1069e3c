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
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// samplesFolder, in the data folder, has a file for each open window. Its name has the number of their format.
	samplesFolder = "samples-1"
	// samplesDelay is the least time between two writes.
	samplesDelay = 50 * time.Millisecond
	// pageSamples is the most that one page has, which keeps the encoder's buffers small.
	pageSamples = 512
	// mostUnwritten bounds the samples that wait for a disk that hangs.
	mostUnwritten = 1 << 18
	// mostReused is the most samples for which room is kept between writes.
	mostReused = 1 << 15
)

// A sampleLog keeps what pollers have written for the windows that are still open, so that a crash does not lose it.
// No write waits for it. Its files are never synced, and most are deleted before the system has sent them to the disk.
type sampleLog struct {
	dir string
	due chan struct{}

	// Only write uses these. It reuses them, since a collector has so little room for garbage that any is costly.
	spareSamples []loggedSample
	spareFile    *sampleFile

	mu        sync.Mutex
	unwritten []loggedSample
	// reported is the last window that needs its samples no more.
	reported int64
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
	})
	l.wake()
}

func newSampleLog(d disk) *sampleLog {
	if d == "" {
		return nil
	}
	return &sampleLog{dir: d.path(samplesFolder), due: make(chan struct{}, 1)}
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
		c.retakeSamples()
		keeping.Go(func() { c.sampleLog.keep(ctx, c.logger) })
	}
	return func(saved bool) error {
		if keeping.Wait(); !saved || c.sampleLog == nil {
			return nil
		}
		return c.sampleLog.clear()
	}
}

// keep writes the samples until ctx ends. It starts afresh, since those of the last run have been taken again.
func (l *sampleLog) keep(ctx context.Context, logger *slog.Logger) {
	files, warning := map[int64]*sampleFile{}, rate.Sometimes{Interval: time.Minute}
	for err := errors.Join(l.clear(), os.MkdirAll(l.dir, 0o777)); ctx.Err() == nil; {
		if err = errors.Join(err, l.write(files)); err != nil {
			warning.Do(func() { logger.Error("cannot save the samples of open windows", "error", err) })
		}
		if err = clock.Sleep(ctx, samplesDelay); err == nil {
			select {
			case <-ctx.Done():
			case <-l.due:
			}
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
	l.mu.Unlock()
	for _, s := range samples {
		if files[s.window] == nil {
			file, failed := l.create(s.window)
			if failed != nil {
				err = failed
				break
			}
			files[s.window] = file
		}
		if files[s.window].add(s); len(files[s.window].page.Series) == pageSamples {
			err = cmp.Or(err, files[s.window].flush())
		}
	}
	for window, f := range files {
		if window <= reported {
			err = errors.Join(err, f.Close(), os.Remove(f.Name()))
			delete(files, window)
			l.spareFile = f
		} else if len(f.page.Series) > 0 {
			err = errors.Join(err, f.flush())
		}
	}
	if clear(samples); cap(samples) <= mostReused {
		l.spareSamples = samples[:0]
	}
	return err
}

func (l *sampleLog) create(window int64) (*sampleFile, error) {
	file, err := os.Create(filepath.Join(l.dir, strconv.FormatInt(window, 10)))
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
	if f.failure == nil {
		f.failure = f.encoder.Encode(&f.page)
	}
	f.page = f.page.emptied()
	return f.failure
}

func (f *sampleFile) add(s loggedSample) {
	p := &f.page
	number, named := f.numbers[s.series]
	if !named {
		number, p.Subjects, p.Names = len(f.numbers), append(p.Subjects, *s.series.Subject), append(p.Names, *s.series.Name)
		f.numbers[s.series] = number
	}
	p.Series, p.Times, p.Values, p.Words = append(p.Series, number), append(p.Times, s.at), append(p.Values, s.value), append(p.Words, s.word)
}

// retakeSamples passes to the test what the last run had taken when it crashed.
func (c *Collector) retakeSamples() {
	entries, _ := os.ReadDir(c.sampleLog.dir) // A clean stop leaves no folder.
	for _, entry := range entries {
		readSamples(filepath.Join(c.sampleLog.dir, entry.Name()), func(samples []feed.Sample) { loggingSink{c}.Take(samples, false, new(feed.Receipt)) })
	}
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
