package raftlog

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/raftlog/mesh"
)

// A salvage gives up the items that every member has said it cannot read. Streams have gaps, so a missing item
// would pass for one that never was. Each stream's bounds therefore list what is lost, and so do backups and copies.

// LostError is the error of a read that meets items which no replica could read. It is also an ErrDamaged.
type LostError struct {
	Stream Stream `json:"stream"`
	// Whatever items there were in [From, To) are lost.
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

func (e LostError) Error() string {
	return fmt.Sprintf("items %d to %d of stream %d were corrupt on every replica", e.From, e.To-1, e.Stream)
}

func (LostError) Unwrap() error { return ErrDamaged }

// Lost lists the history that has been given up. If there is none, it does not touch the disk, which may hang.
func (l *Log) Lost() (lost []LostError, err error) {
	if r := l.replica.Load(); r.hasLost.Load() {
		return readLost(r.read)
	}
	return nil, nil
}

// noteLost is called whenever the replica has a new state.
func (r *replica) noteLost() {
	lost, _ := readLost(r.store.read) // The store notes any damage.
	r.hasLost.Store(len(lost) > 0)
}

func readLost(read func(func(*view) error) error) (lost []LostError, err error) {
	err = read(func(v *view) error {
		streams, err := v.streams()
		lost = lostIn(streams)
		return err
	})
	return lost, err
}

// LostInBackup lists the history that a backup lacks.
func LostInBackup(backup io.Reader) ([]LostError, error) {
	image, err := openAnyImage(backup)
	if err != nil {
		return nil, err
	}
	return image.header.Lost, nil
}

func lostIn(streams map[Stream]bounds) (lost []LostError) {
	for _, stream := range slices.Sorted(maps.Keys(streams)) {
		for _, s := range streams[stream].lost {
			lost = append(lost, LostError{stream, s.from, s.to})
		}
	}
	return lost
}

// unreadableUntil asks every member how far from want.From it can read nothing, and returns the least.
// One that does not answer may have the only good copy, so that is an error.
func (r *replica) unreadableUntil(ctx context.Context, s *salvage, own *view, want itemRange) (uint64, error) {
	until, err := own.unreadableUntil(want)
	for _, peer := range s.peers {
		if err != nil {
			break
		}
		var theirs uint64
		err = r.transfer(ctx, peer, transferRequest{Unreadable: &want}, func(in *bufio.Reader) error {
			answer, err := mesh.ReadFrame(in, nil, maxHoldings)
			return errors.Join(err, json.Unmarshal(answer, &theirs))
		})
		if until = min(until, theirs); err != nil {
			err = fmt.Errorf("member %d did not say whether it has them: %w", core.Index(peer), err)
		}
	}
	return until, err
}

func (l *Log) exportUnreadable(w io.Writer, want itemRange) error {
	until := want.To
	err := l.readHistory(want.Lineage, func(v *view) (err error) {
		until, err = v.unreadableUntil(want)
		return err
	})
	if err != nil && !errors.Is(err, errNoHistory) {
		return err
	}
	return mesh.WriteFrame(w, fmt.Append(nil, until))
}

// unreadableUntil returns the end of the stretch from want.From of which the view can give no item. Only
// a failed checksum counts. After any other error, such as a disk's, the read may work another time.
func (v *view) unreadableUntil(want itemRange) (uint64, error) {
	v = &view{store: v.store, source: v.source} // The failures that follow are not the caller's.
	b, err := v.bounds(want.Stream)
	switch {
	case err != nil:
		return 0, err
	case want.From >= b.next:
		return want.To, nil
	case want.From < b.first:
		return b.first, nil
	}
	seek := func(seq uint64) error {
		return v.Items(want.Stream, seq, want.To, false, func(uint64, []byte) bool { return false })
	}
	first := seek(want.From)
	if lost, ok := errors.AsType[LostError](first); ok {
		return lost.To, nil
	}
	if !pebble.IsCorruptionError(first) {
		return want.From, first
	}
	// The error names the block. So the search ends with this one, and skips nothing on the way to the next that is corrupt.
	inside, beyond := want.From, want.To
	for inside+1 < beyond {
		middle := beyond - max(1, (beyond-inside)/256) // Few seeks may fail: Pebble then tries each bit of the block.
		if err := seek(middle); err != nil && err.Error() == first.Error() {
			inside = middle
		} else {
			beyond = middle
		}
	}
	return beyond, nil
}

var errNoHistory = errors.New("this replica holds no history of that lineage")

// readHistory calls f with a view of the store. An empty replica uses the store that it has set aside, since
// that may have the only good copy of a block.
func (l *Log) readHistory(lineage uint64, f func(*view) error) error {
	ofLineage := func(v *view) error {
		var head core.Head
		if err := v.getJSON(headKey, &head); err != nil {
			return err
		}
		if head.Applied.Index == 0 || head.Lineage != lineage {
			return errNoHistory
		}
		return f(v)
	}
	if err := l.replica.Load().read(ofLineage); !errors.Is(err, errNoHistory) {
		return err
	}
	l.aside.Lock()
	defer l.aside.Unlock()
	if !l.folder.has(damagedName) {
		return errNoHistory
	}
	s, err := openStore(l.folder, damagedName, l.cfg.Logger)
	if errors.Is(err, ErrDamaged) {
		return errNoHistory
	} else if err != nil {
		return err
	}
	return errors.Join(s.read(ofLineage), s.close())
}
