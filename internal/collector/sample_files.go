package collector

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/samplefile"
	"github.com/quorvet/quorvet/internal/support/durable"
)

const (
	// samplesFolder, in the data folder, has the files of each open window, and the names that they use. It ends in the number of their format.
	samplesFolder = "samples-2"
	// firstSamplesFolder is where a crash of 0.6.0 has left its own.
	firstSamplesFolder = "samples-1"
)

// sampleFiles is the sample log's side of the disk. Only one goroutine uses it.
type sampleFiles struct {
	dir string
	// ended has the paths of the files that take no more, by the window until whose report they are needed.
	ended map[int64][]string
	// relisted says that the folder needs a sync.
	relisted bool
}

func newSampleFiles(dir string) *sampleFiles {
	return &sampleFiles{dir: dir, ended: map[int64][]string{}}
}

func (f *sampleFiles) makeFolder() error {
	return errors.Join(os.MkdirAll(f.dir, 0o777), durable.SyncDir(filepath.Dir(f.dir)))
}

// write makes a cut's samples last, and deletes the files of windows that are dropped. untidy is a failure that loses nothing.
func (f *sampleFiles) write(c cut, syncFile func(*os.File) error) (err, untidy error) {
	for _, p := range c.samples {
		err = errors.Join(err, f.writePiece(p, syncFile))
		if p.last || p.file.Failed() {
			f.end(p)
		}
	}
	if errors.Is(err, fs.ErrNotExist) { // The disk may have been full at the start.
		err = errors.Join(err, f.makeFolder())
	}
	switch {
	case c.names.file == nil:
	case c.names.last:
		f.end(c.names)
	case c.syncsNames:
		untidy = f.writePiece(c.names, syncFile)
	default:
		f.relisted = c.names.file.Write(c.names.frames) || f.relisted
	}
	untidy = errors.Join(untidy, f.removeEnded(c.dropped))
	if f.relisted { // A file that came back would have its faults reported twice.
		listErr := durable.SyncDir(f.dir)
		err, f.relisted = errors.Join(err, listErr), listErr != nil
	}
	return err, untidy
}

func (f *sampleFiles) writePiece(p piece, syncFile func(*os.File) error) error {
	f.relisted = p.file.Write(p.frames) || f.relisted
	return p.file.Sync(syncFile)
}

func (f *sampleFiles) end(p piece) {
	if p.file.End() {
		f.ended[p.neededUntil] = append(f.ended[p.neededUntil], p.file.Path)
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

func (f *sampleFiles) removeEnded(dropped int64) (err error) {
	for window, paths := range f.ended {
		if window > dropped {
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

// readSamples reads a file of either format, as far as a crash has left it whole.
func readSamples(path string, take func([]feed.Sample)) {
	if filepath.Base(filepath.Dir(path)) == firstSamplesFolder {
		samplefile.ReadFirstFormat(path, take)
	} else {
		samplefile.Read(path, take)
	}
}
