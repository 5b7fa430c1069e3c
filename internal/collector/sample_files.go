package collector

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/samplefile"
	"github.com/quorvet/quorvet/internal/support/durable"
)

const (
	// samplesFolder, in the data folder, has the files of each open window, and the names that they use. It ends in the number of their format.
	samplesFolder = "samples-2"
	// firstSamplesFolder is where a crash of 0.6.0 has left its own.
	firstSamplesFolder = "samples-1"
	// namesLast is for how many windows one file of names is used. Series come and go, so it would grow for ever.
	namesLast = 60
)

// sampleFiles is the sample log's side of the disk. Only one goroutine uses it.
type sampleFiles struct {
	dir  string
	open map[int64]*samplefile.Samples // by window
	// spare has ended, and its memory is reused. A collector has so little room for garbage that any is costly.
	spare *samplefile.Samples
	// names is nil, or is used by all that are open, and by no window outside a span.
	names                  *samplefile.Names
	namesFrom, namesNeeded int64
	// ended has the paths of the files that take no more, by the window until whose report they are needed.
	ended map[int64][]string
	// relisted says that the folder needs a sync.
	relisted bool
}

func newSampleFiles(dir string) *sampleFiles {
	return &sampleFiles{dir: dir, open: map[int64]*samplefile.Samples{}, ended: map[int64][]string{}}
}

func (f *sampleFiles) makeFolder() error {
	return errors.Join(os.MkdirAll(f.dir, 0o777), durable.SyncDir(filepath.Dir(f.dir)))
}

func (f *sampleFiles) add(samples []loggedSample) (err error) {
	var file *samplefile.Samples
	for i := range samples {
		s := &samples[i]
		if i == 0 || s.window != samples[i-1].window {
			if file, err = f.of(s.window); err != nil {
				return err
			}
		}
		if s.series != nil {
			file.Add(s.series, s.at, s.value, s.word)
		}
	}
	return nil
}

// of returns a window's open file, and begins one if need be.
func (f *sampleFiles) of(window int64) (*samplefile.Samples, error) {
	if file := f.open[window]; file != nil {
		return file, nil
	}
	if f.names == nil {
		file, err := f.create("names")
		if err != nil {
			return nil, err
		}
		f.names, f.namesFrom, f.namesNeeded = samplefile.NewNames(file), window, window
	}
	file, err := f.create(window)
	if err != nil {
		return nil, err
	}
	if f.spare == nil {
		f.spare = new(samplefile.Samples)
	}
	f.spare.Begin(file, f.names)
	f.open[window], f.spare, f.namesNeeded = f.spare, nil, max(f.namesNeeded, window)
	return f.open[window], nil
}

// create names a file so that those of one window are listed in their order. The last run may have one for it too.
func (f *sampleFiles) create(prefix any) (*os.File, error) {
	file, err := os.CreateTemp(f.dir, fmt.Sprintf("%v-%d-", prefix, time.Now().UnixNano()))
	if errors.Is(err, fs.ErrNotExist) { // The disk may have been full at the start.
		err = errors.Join(err, f.makeFolder())
	}
	f.relisted = f.relisted || err == nil
	return file, err
}

// sync makes all that was added last, and deletes the files of windows that are reported. untidy is a failure that loses nothing.
func (f *sampleFiles) sync(syncFile func(*os.File) error, reported int64) (err, untidy error) {
	renew, anyReported := f.names != nil && f.namesNeeded-f.namesFrom >= namesLast, false
	for window, file := range f.open {
		err = errors.Join(err, file.Sync(syncFile))
		anyReported = anyReported || window <= reported
		if window <= reported || file.Failed() || renew {
			f.end(window, &file.File)
			f.spare = file
			delete(f.open, window)
		}
	}
	if renew {
		f.end(f.namesNeeded, &f.names.File)
		f.names = nil
	} else if anyReported {
		untidy = f.names.Sync(syncFile)
	}
	untidy = errors.Join(untidy, f.removeEnded(reported))
	if f.relisted { // A file that came back would have its faults reported twice.
		listErr := durable.SyncDir(f.dir)
		err, f.relisted = errors.Join(err, listErr), listErr != nil
	}
	return err, untidy
}

func (f *sampleFiles) end(neededUntil int64, file *samplefile.File) {
	if path := file.End(); path != "" {
		f.ended[neededUntil] = append(f.ended[neededUntil], path)
	}
}

// inherit takes on another run's files, by window. Those of no window may have the names that any of the others use.
func (f *sampleFiles) inherit(logged map[int64][]string) {
	var last int64
	for window := range logged {
		last = max(last, window)
	}
	for window, paths := range logged {
		neededUntil := cmp.Or(window, last)
		f.ended[neededUntil] = append(f.ended[neededUntil], paths...)
	}
}

func (f *sampleFiles) removeEnded(reported int64) (err error) {
	for window, paths := range f.ended {
		if window > reported {
			continue
		}
		for _, path := range paths {
			err = errors.Join(err, os.Remove(path))
		}
		delete(f.ended, window)
		f.relisted = true
	}
	return err
}

func (f *sampleFiles) close() {
	for _, file := range f.open {
		file.End()
	}
	if f.names != nil {
		f.names.End()
	}
}

// readSamples reads a file of either format, as far as a crash has left it whole.
func readSamples(path string, take func([]feed.Sample)) {
	if filepath.Base(filepath.Dir(path)) == firstSamplesFolder {
		samplefile.ReadFirstFormat(path, take)
	} else {
		samplefile.Read(path, take)
	}
}
