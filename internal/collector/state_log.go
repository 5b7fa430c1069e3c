package collector

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
)

// A stateLog keeps the changes of state that the saved baselines lack. A sender never repeats a change that has been confirmed,
// so a write is confirmed only once its changes are on the disk.
//
// The file has a row for each change, behind the row's checksum. A row that cannot be read stands for a change that is lost, and so does an empty file.
type stateLog struct {
	disk disk
	// turn is held while the file is written, and guards appendable, which says that the file has exactly the rows that are kept.
	turn       chan struct{}
	appendable bool

	mu   sync.Mutex
	rows [][]byte
	kept int // of the rows
}

const (
	// changeRow begins with the format's version.
	changeRow = "1 %q %q %d %q %t %t %d %g\n"
	lossRow   = "lost\n"
	// diskPatience is how long a write waits for the disk before it is told to retry.
	diskPatience = 2 * time.Second
)

func withChecksum(row []byte) []byte {
	return fmt.Appendf(nil, "%08x %s", crc32.Checksum(row, castagnoli), row)
}

func openStateLog(d disk) *stateLog {
	data, err := d.read(statesFile)
	if err != nil || data != nil && !bytes.Contains(data, []byte("\n")) {
		data = []byte(lossRow)
	}
	// A last row with no end was being written in a crash, so it was never confirmed.
	rows := slices.Collect(bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]))
	return &stateLog{disk: d, turn: make(chan struct{}, 1), rows: rows, kept: len(rows)}
}

// changes yields them in order, with nil for one that is lost.
func (l *stateLog) changes(yield func(*detect.StateChange) bool) {
	for _, row := range l.all() {
		if _, _, held := readEarlyRow(row); held {
			continue
		}
		if _, _, isDowntime := readDowntimeRow(row); isDowntime {
			continue
		}
		c := new(detect.StateChange)
		_, text, _ := bytes.Cut(row, []byte(" "))
		_, err := fmt.Sscanf(string(text), changeRow, &c.Line, &c.Metric, &c.OfLabels, &c.Labels, &c.Targeted, &c.Revised, &c.Time, &c.Value)
		if err != nil || !bytes.Equal(row, withChecksum(text)) {
			c = nil
		}
		if !yield(c) {
			return
		}
	}
}

func (l *stateLog) all() [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rows
}

func (l *stateLog) add(c *detect.StateChange) {
	l.addRow(withChecksum(fmt.Appendf(nil, changeRow, c.Line, c.Metric, c.OfLabels, c.Labels, c.Targeted, c.Revised, c.Time, c.Value)))
}

// addLoss says, before the changes are restored, that later ones may be missing.
func (l *stateLog) addLoss() { l.addRow([]byte(lossRow)) }

func (l *stateLog) addRow(row []byte) {
	if l.disk == "" {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rows = append(l.rows, row)
}

// keep returns nil once no crash can bring back a state from before the changes so far.
func (l *stateLog) keep() error {
	l.mu.Lock()
	done := l.kept == len(l.rows)
	l.mu.Unlock()
	if done {
		return nil
	}
	result, giveUp := make(chan error, 1), time.After(diskPatience)
	select {
	case l.turn <- struct{}{}:
		go func() { result <- l.flush(); <-l.turn }()
	case <-giveUp:
		return feed.ErrSlowDisk
	}
	select {
	case err := <-result:
		return err
	case <-giveUp:
		return feed.ErrSlowDisk
	}
}

// keepSoon is keep for rows that no sender waits for. It leaves them to a write that is under way, or to the next.
func (l *stateLog) keepSoon() {
	l.mu.Lock()
	done := l.kept == len(l.rows)
	l.mu.Unlock()
	if done {
		return
	}
	select {
	case l.turn <- struct{}{}:
		go func() { _ = l.flush(); <-l.turn }() // A failure is met again by the next write or save, which report it.
	default:
	}
}

// trim drops the first rows, which the baselines on the disk now reflect.
func (l *stateLog) trim(rows int) error {
	if rows == 0 {
		return nil
	}
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	l.mu.Lock()
	l.rows, l.kept, l.appendable = slices.Clone(l.rows[rows:]), max(0, l.kept-rows), false
	l.mu.Unlock()
	return l.flush()
}

// flush brings the file up to date. A disk that is full can still empty it, so the feeds go on. The caller holds the turn.
func (l *stateLog) flush() (err error) {
	rows := l.all()
	switch {
	case len(rows) == 0:
		if err = os.Remove(l.disk.path(statesFile)); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	case !l.appendable:
		err = l.disk.write(statesFile, slices.Concat(rows...))
	case l.kept < len(rows):
		err = l.disk.writeInPlace(statesFile, os.O_APPEND, slices.Concat(rows[l.kept:]...))
	}
	if l.appendable = err == nil; err != nil && l.disk.writeInPlace(statesFile, os.O_CREATE|os.O_TRUNC, nil) != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kept = len(rows)
	return nil
}

// noteState is told of each sample of a state that is sent on change. The caller holds the lock.
func (c *Collector) noteState(change *detect.StateChange) {
	if c.tookState = true; change != nil {
		c.stateLog.add(change)
	}
}

// restoreStates gives the test what the last run confirmed after its last save. The caller holds the lock.
func (c *Collector) restoreStates() {
	c.restoreDowntimesLocked()
	for change := range c.stateLog.changes {
		if change == nil {
			c.logger.Error("a change of state may have been lost, so lines are blind until their states are sent again", "file", c.disk.path(statesFile))
			c.forgetStates()
		} else if line, tested := c.lineTable.index[change.Line]; tested {
			c.detector.RestoreState(line, *change)
		}
	}
}

// forgetStates makes those of every line unknown. The caller holds the lock.
func (c *Collector) forgetStates() {
	for line := range c.detector.Lines() {
		c.detector.ForgetStates(line)
	}
}
