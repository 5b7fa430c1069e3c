package spells

import (
	"errors"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// fullBytes ends a chapter early, so that it is a small entry of the log.
	fullBytes = 256 << 10
	// fullLines does so once its windows have listed that many, so that a report in a storm has few windows to read.
	fullLines = 32 << 20
)

// A writer turns consecutive windows into chapters.
type writer struct {
	store *state.Store
	// chapter is the one in the making. Its to is the next window to read.
	chapter
	listed int
	open   [conditions]openSpells
	// marks is empty between turns.
	marks lineset.Bitmap
	// epoch is that of the last window that could be read.
	epoch *placement.Epoch
}

// openSpells have lasted from some windows of the chapter up to the last one read.
type openSpells struct {
	lines lineset.Set
	// starts divides them by their first window, earliest first.
	starts []start
}

type start struct {
	window int64
	lines  lineset.Set
}

func newWriter(store *state.Store, from int64) (*writer, error) {
	_, epoch, err := firstReadable(store, 0, from, true)
	if epoch == nil && err == nil {
		_, epoch, err = startAt(store, store.Head(), from)
	}
	return &writer{store: store, chapter: chapter{from: from, to: from}, epoch: epoch}, err
}

// startAt returns the first window from some one on that can be read, with its epoch. Failing that, it is the next to be decided.
func startAt(store *state.Store, head *state.Head, from int64) (int64, *placement.Epoch, error) {
	window, epoch, err := firstReadable(store, from, head.Last+1, false)
	if epoch == nil {
		return head.Last + 1, head.Current.Epoch, err
	}
	return window, epoch, err
}

// firstReadable returns the first or last window in [from, to) whose record and epoch are kept. Its epoch is nil if there is none.
func firstReadable(store *state.Store, from, to int64, reverse bool) (int64, *placement.Epoch, error) {
	for gone := map[uint64]bool{}; ; {
		var found wire.Summary
		err := store.Summaries(from, to, reverse, func(s wire.Summary) bool {
			found = s
			return gone[s.Epoch]
		})
		if err != nil || gone[found.Epoch] {
			return 0, nil, err
		}
		if epoch, err := keptEpoch(store, found.Epoch); epoch != nil || err != nil {
			return found.Window, epoch, err
		}
		gone[found.Epoch] = true
	}
}

// keptEpoch returns nil for one that is gone. Of one that a corrupt block took, it returns only the lines.
func keptEpoch(store *state.Store, number uint64) (*placement.Epoch, error) {
	if number == 0 {
		return nil, nil
	}
	epoch, err := store.Epoch(number)
	if !state.Gone(err) {
		return epoch, err
	}
	if lines := store.Head().Current.Inventory.AsOf(number); lines != nil && errors.Is(err, state.ErrLost) {
		return &placement.Epoch{Number: number, Inventory: lines}, nil
	}
	return nil, nil
}

// read adds the next window, which must be decided.
func (w *writer) read() error {
	trouble, err := w.store.Trouble(w.to)
	if err != nil {
		return err
	}
	if trouble.Epoch != w.epoch.Number {
		switch epoch, err := keptEpoch(w.store, trouble.Epoch); {
		case err != nil:
			return err
		case epoch == nil: // Nobody can say which lines were watched.
			trouble = state.Trouble{AllBlind: true}
		default:
			w.enter(epoch)
		}
	}
	w.add(trouble)
	return nil
}

func (w *writer) event(numbers ...int64) {
	w.events = appendNumbers(appendNumbers(w.events, w.to-w.from), numbers...)
}

func (w *writer) enter(epoch *placement.Epoch) {
	change := topology.Compare(w.epoch.Inventory, epoch.Inventory)
	for _, line := range change.LinesRetired {
		w.event(retired, int64(line))
	}
	for _, line := range slices.Concat(change.LinesAdded, change.LinesRewired) {
		w.event(placed, int64(line), int64(epoch.Inventory.PlaceIndex(line)))
	}
	w.epoch = epoch
}

func (w *writer) add(trouble state.Trouble) {
	if trouble.AllBlind {
		w.event(allBlind)
	}
	w.turn(faulty, trouble.Faulty)
	w.turn(blind, trouble.Blind)
	w.turn(off, trouble.Off)
	w.to++
	w.listed += trouble.Faulty.Len() + trouble.Blind.Len() + trouble.Off.Len()
}

// turn makes some lines those that have a condition in the next window, and writes the spells that end with that.
func (w *writer) turn(c condition, lines lineset.Set) {
	now, open := w.to-w.from, &w.open[c]
	ended, begun := open.lines.Without(lines), lines.Without(open.lines)
	if len(w.marks) < ended.Words() {
		w.marks = make(lineset.Bitmap, ended.Words()*9/8)
	}
	w.marks.Include(ended)
	for i, s := range open.starts {
		if over := s.lines.In(w.marks.Word); len(over) > 0 {
			w.spells = over.AppendPacked(appendNumbers(w.spells, int64(c), s.window, now-s.window))
			open.starts[i].lines = s.lines.Without(over)
		}
	}
	w.marks.Exclude(ended)
	open.lines = lines
	open.starts = slices.DeleteFunc(append(open.starts, start{now, begun}), func(s start) bool { return len(s.lines) == 0 })
}

func (w *writer) full() bool {
	return w.to-w.from == state.ChapterWindows || len(w.events)+len(w.spells) >= fullBytes || w.listed >= fullLines
}

// finish returns the chapter, and starts the next.
func (w *writer) finish() chapter {
	for c := range conditions {
		w.turn(c, nil)
	}
	done := w.chapter
	*w = writer{store: w.store, chapter: chapter{from: w.to, to: w.to}, epoch: w.epoch}
	return done
}
