package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/quorvet/quorvet/internal/model/topology"
)

// An export is all as of one moment, so it keeps that moment's facts in memory. They share nearly all of it with the live ones, until
// a large edit replaces those. Slow readers could then hold a whole table each. So such an export writes its rest to disk at once.

// mostSpools bounds the exports that wait on disk. Each takes about 25 bytes a line. Any more are cut short.
const mostSpools = 16

// An export sends a selection as CSV. It pauses while a window needs the processor.
type export struct {
	*server
	ctx   context.Context
	lines *selection
}

func (e export) send(w http.ResponseWriter) {
	sendCSV(w, func(out io.Writer) error {
		rest := &spool{Writer: out}
		defer rest.close()
		err := e.write(w, rest)
		*e.lines = selection{}
		return cmp.Or(err, rest.sendTo(out))
	})
}

func (e export) write(w http.ResponseWriter, out *spool) (stopped error) {
	s, checked := e.lines, time.Time{}
	err := topology.WriteInventory(out, s.lines, s.facts, func(yield func(uint32) bool) {
		const between = 1 << 10
		for line := s.from; line < s.to && stopped == nil && (!s.has(line) || yield(line)); line++ {
			if line%between != between-1 {
				continue
			}
			if stopped = e.Yield(e.ctx); stopped != nil || time.Since(checked) < time.Second {
				continue
			}
			checked = time.Now()
			allow(w, partTimeout) // It sends nothing while it spools.
			if out.file == nil && e.SpoolFolder != "" && s.facts.MuchUnlike(e.Store.Head().Facts) {
				stopped = out.open(e.SpoolFolder, e.spools)
			}
		}
	})
	return cmp.Or(stopped, err)
}

// A spool passes on what is written, until it is opened. From then on it keeps that in a file with no name.
type spool struct {
	io.Writer
	file   *os.File
	packer *s2.Writer
	places chan struct{}
}

func (s *spool) open(folder string, places chan struct{}) (err error) {
	select {
	case places <- struct{}{}:
		s.places = places
	default:
		return errors.New("too many exports wait on disk")
	}
	if s.file, err = os.CreateTemp(folder, "export-*"); err != nil {
		return err
	}
	s.packer = s2.NewWriter(s.file, s2.WriterConcurrency(1), s2.WriterBlockSize(64<<10))
	s.Writer = s.packer
	return os.Remove(s.file.Name())
}

func (s *spool) sendTo(out io.Writer) error {
	if s.file == nil {
		return nil
	}
	if err := s.packer.Close(); err != nil {
		return err
	}
	_, err := io.Copy(out, s2.NewReader(io.NewSectionReader(s.file, 0, 1<<62), s2.ReaderMaxBlockSize(64<<10)))
	return err
}

func (s *spool) close() {
	if s.file != nil {
		s.file.Close()
	}
	if s.places != nil {
		<-s.places
	}
}
