package relay

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// openJournal takes in what earlier runs confirmed. Nothing else runs yet.
func (r *Relay) openJournal() (*journal, error) {
	dir := filepath.Join(r.config.Data, journalFolder)
	j := &journal{due: make(chan struct{}, 1), ended: make(chan struct{}), era: 1, files: files{dir: dir, sync: (*os.File).Sync}}
	if err := errors.Join(os.MkdirAll(dir, 0o700), durable.SyncDir(r.config.Data)); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	past := replay{Relay: r, series: map[uint64]*series{}}
	for _, entry := range entries {
		number, notOurs := strconv.Atoi(entry.Name())
		if notOurs != nil {
			continue
		}
		j.files.numbers = append(j.files.numbers, number)
		if err := readRecords(filePath(dir, number), past.take); err != nil {
			// What it could not read may have replaced any value so far, and an old state must not pass for the present one.
			r.config.Logger.Error("a change of state may have been lost, so lines are blind until their states are sent again", "file", filePath(dir, number), "error", err)
			r.dropAll()
			r.dropFrames()
		}
	}
	j.synced = r.place
	return j, err
}

type replay struct {
	*Relay
	series map[uint64]*series
}

func (p *replay) take(kind recordKind, place uint64, chunk []byte) error {
	err := relayed.ReadChunk(chunk, func(e *relayed.Entry) {
		s := p.series[e.Series]
		if (s == nil || s.line == nil) && e.Definition != nil {
			s = p.define(e.Series, *e.Definition)
		}
		switch {
		case s == nil || s.line == nil:
		case kind == recordForgotten:
			p.drop(s)
		case kind == recordSamples:
			p.passOnLocked(s, e)
		default:
			s.note(e)
		}
	})
	p.seal(max(place, p.place))
	p.trim(time.Now())
	return err
}

func (p *replay) define(number uint64, d relayed.Definition) *series {
	if earlier := p.lines[d.Line].find(d); earlier != nil { // It had been dropped, and this one took its place.
		p.drop(earlier)
	}
	p.series[number], p.lastNumber = p.add(number, d), max(p.lastNumber, number)
	return p.series[number]
}
