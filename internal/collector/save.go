package collector

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Baselines are saved every saveWindows windows, which is the most learning that
// a crash loses, and no more often than minSaveInterval, to spare the disk.
// After a start the first saves come sooner, since there may be nothing on the disk yet.
// So does one after a series has passed its check or a port's gauge has fallen, which a crash should not undo.
const (
	saveWindows     = 30
	minSaveInterval = 10 * time.Second
)

// Version 1 lacks Addressed.
const memoVersion = 2

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A memo is what a collector remembers of its cluster.
type memo struct {
	Version int `json:"version"`
	// Aggregators is only read: 0.5.0 had no aggregatorsFile.
	Aggregators []string `json:"aggregators,omitempty"`
	// Addressed says that some line has had an address, so names are no targets.
	Addressed bool `json:"addressed,omitempty"`
	// Accepted is read only beside doubts of version 1, which lack their own.
	Accepted *int64 `json:"accepted,omitempty"`
}

// restore loads the baselines and the doubts, and adds the aggregators last heard of to the seeds.
// Damaged baselines are set aside. Every line is then in doubt, as on an empty disk.
func (c *Collector) restore(config *uplink.Config) error {
	baselines, err := c.disk.read(baselinesFile)
	if baselines != nil {
		err = c.detector.Load(baselines)
	}
	if errors.Is(err, detect.ErrDamaged) || errors.Is(err, detect.ErrNotBaselines) {
		c.logger.Error("the saved baselines are damaged, so every line is learnt again", "kept_as", c.disk.path(damagedFile))
		err = os.Rename(c.disk.path(baselinesFile), c.disk.path(damagedFile))
	}
	if err != nil {
		return fmt.Errorf("%s: %w (remove the file to learn every line afresh)", c.disk.path(baselinesFile), err)
	}

	known, memoErr := readJSON[memo](c.disk, memoFile, memoVersion)
	file, doubtsErr := readJSON[memory.Saved](c.disk, doubtsFile, memory.Version)
	if err := errors.Join(c.disk.setAside(memoFile, memoErr, c.logger), c.disk.setAside(doubtsFile, doubtsErr, c.logger)); err != nil {
		return err
	}
	if err := errors.Join(c.restorePlaces(), c.restoreOffSpells()); err != nil {
		return err
	}
	c.lineTable.wasAddressed = known.Addressed
	sum := crc32.Checksum(baselines, castagnoli)
	c.restoreUnsaved(sum)
	doubts := file.About(sum, known.Accepted)
	if c.memory.Restore(doubts); doubts != nil {
		if c.onDisk, err = json.Marshal(doubts); err != nil {
			return err
		}
	}
	if c.disk != "" {
		config.Spool, config.AssignmentFile = c.disk.path(reportsFolder), c.disk.path(assignmentFile)
	}
	return c.recallAggregators(config, known)
}

// saveRegularly saves between closes, where it delays no report, and once more when ctx ends.
func (c *Collector) saveRegularly(ctx context.Context) {
	endSampleLog := c.startSampleLog(ctx)
	for windows := int64(2); !c.stopped.Load(); windows = min(2*windows, saveWindows) {
		c.awaitSave(ctx, windows)
		c.stopped.Store(ctx.Err() != nil)
		err := errors.Join(c.save(), c.savePlaces(), c.saveOffSpells())
		if c.stopped.Load() {
			err = errors.Join(err, endSampleLog(err == nil && !c.owesFindings()))
		}
		c.mu.Lock()
		if c.saveFailing = err != nil; c.saveFailing {
			c.logger.Error("cannot save the baselines", "error", err)
			c.saveFailures++
		}
		c.mu.Unlock()
	}
}

// awaitSave returns after so many windows, or when a series has passed its check, a port has fallen or been accepted, or ctx ends.
func (c *Collector) awaitSave(ctx context.Context, windows int64) {
	samples := func() uint64 { return c.tally.of(taken) + c.tally.of(delayed) }
	for checked := false; windows > 0 && !checked && ctx.Err() == nil; {
		schedule, now, before := c.schedule(), c.now(), samples()
		step := max(1, int64(minSaveInterval/schedule.Window))
		due := schedule.Close(schedule.LastClosed(now) + step).Add(schedule.Window/4 + rand.N(schedule.Window/2))
		_ = clock.Sleep(ctx, due.Sub(now)) // The end of ctx is a reason to save too.
		if samples() > before {
			c.noteUnsaved(step)
		}
		c.saveOffSpellsInOutage()
		c.mu.Lock()
		checked, windows = c.memory.Unsaved() || c.places.unsaved(), windows-step
		c.mu.Unlock()
	}
}

// A snapshot has the contents of the files of one save. doubtsPair adds to doubts those that are on the disk.
type snapshot struct {
	baselines, memo, doubts, doubtsPair []byte
	sum                                 uint32 // of the baselines
	unsaved                             detect.Unsaved
	changes                             int // rows of the state log that the baselines reflect
}

// snapshot works in memory, since it holds the lock that reports need, and even a write to the page cache can hang.
func (c *Collector) snapshot() (s snapshot, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s.unsaved, s.changes = c.detector.Saved(), len(c.stateLog.all())
	c.relogEarlyStates()
	write := c.detector.Save
	if c.stopped.Load() {
		write = c.detector.SaveLast
	}
	var baselines bytes.Buffer
	baselines.Grow(c.savedSize + c.savedSize/16) // Each doubling would cost a collection of garbage.
	saveErr := write(&baselines)
	c.savedSize = baselines.Len()
	s.baselines, s.sum = baselines.Bytes(), crc32.Checksum(baselines.Bytes(), castagnoli)
	saved := c.memory.Save(s.sum)
	var memoErr, doubtsErr, pairErr error
	s.memo, memoErr = json.Marshal(memo{Version: memoVersion, Addressed: c.lineTable.wasAddressed})
	s.doubts, doubtsErr = json.Marshal(saved)
	saved.Before = c.onDisk
	s.doubtsPair, pairErr = json.Marshal(saved)
	return s, errors.Join(saveErr, memoErr, doubtsErr, pairErr)
}

// save puts the doubts in place before the baselines, and they hold those of the old baselines too.
// So a crash between the files leaves a pair that belongs together.
func (c *Collector) save() error {
	writePlace := c.kafkaPlace()
	s, err := c.snapshot()
	if err != nil {
		return err
	}
	if err := c.disk.write(doubtsFile, s.doubtsPair); err != nil {
		return err
	}
	if err := c.disk.write(baselinesFile, s.baselines); err != nil {
		return err
	}
	c.onDisk, c.unsaved = s.doubts, unsaved{s.sum, s.unsaved}
	return errors.Join(c.disk.write(memoFile, s.memo), writePlace(), c.stateLog.trim(s.changes))
}
