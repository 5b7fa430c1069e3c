package relay

import (
	"errors"
	"io/fs"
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
	if err := migrateJournal(r.config.Data); err != nil {
		return nil, err
	}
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
		past.inFirstFile = len(j.files.numbers) == 1
		if err := readRecords(filePath(dir, number), past.take); err != nil {
			// What it could not read may have replaced any value so far, and an old state must not pass for the present one.
			r.config.Logger.Error("a change of state may have been lost, so lines are blind until their states are sent again", "file", filePath(dir, number), "error", err)
			r.dropAll()
			r.dropFrames()
		}
	}
	j.synced, r.startedAt = r.place, secondOf(unixNow())
	if err != nil {
		return nil, err
	}
	return j, r.dropCopy(&j.files)
}

// migrateJournal takes over a journal of an earlier format, which lacks only some kinds of records.
// If there is a later one too, the operator has gone back to that release for a while, so the later is out of date.
func migrateJournal(data string) error {
	formats := []string{"journal-1", "journal-2", journalFolder}
	for i, format := range formats[:len(formats)-1] {
		own, next := filepath.Join(data, format), filepath.Join(data, formats[i+1])
		if _, err := os.Stat(own); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := os.RemoveAll(next); err != nil {
			return err
		}
		if err := os.Rename(own, next); err != nil {
			return err
		}
	}
	return nil
}

type replay struct {
	*Relay
	series      map[uint64]*series
	inFirstFile bool
}

func (p *replay) take(kind recordKind, place uint64, chunk []byte) error {
	if kind == recordPaces {
		return readPaces(chunk, p.series)
	}
	if kind == recordSpells {
		return readSpells(chunk, p.series)
	}
	arrived := time.Duration(place)
	err := relayed.ReadChunk(chunk, func(e *relayed.Entry) {
		s := p.series[e.Series]
		if (s == nil || s.line == nil) && e.Definition != nil {
			s = p.define(e.Series, *e.Definition, secondOf(arrived))
		}
		switch {
		case s == nil || s.line == nil:
		case kind == recordForgotten:
			p.drop(s)
		case kind == recordSamples:
			p.passOnLocked(s, e, arrived)
		default:
			s.begin(e.At)
			s.beganEarlier = s.beganEarlier || p.inFirstFile // A recordSpells follows, unless the format is an earlier one.
			s.restore(e)
		}
	})
	p.seal(max(place, p.place))
	p.trim(time.Now())
	return err
}

// define never refuses a series, since its samples were confirmed. Those that were dropped to make room for it are dropped again.
func (p *replay) define(number uint64, d relayed.Definition, now second) *series {
	earlier := p.lines[d.Line].find(d)
	if earlier != nil { // It had been dropped, and this one took its place.
		p.drop(earlier)
	}
	if l := p.lines[d.Line]; l != nil && (len(l.series) >= mostOfLine || p.count >= mostSeries) { // No line has its stream yet, so the bound on strays cannot apply.
		p.makeRoom(l, now)
	}
	p.series[number], p.lastNumber = p.add(number, d, now).after(earlier), max(p.lastNumber, number)
	return p.series[number]
}
