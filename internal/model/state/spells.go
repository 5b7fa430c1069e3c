package state

import (
	"errors"
	"slices"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// A chapter has the spells of a run of windows. Package spells writes and reads it. It only repeats what
// the windows say, so a reader that finds none goes to those.

// ChapterWindows is the most windows that a chapter covers.
const ChapterWindows = 360

// keyChaptered is the Through of the last KeepSpells.
var keyChaptered = []byte("spells/through")

var historyCommands = []func() Command{
	func() Command { return new(KeepSpells) },
	func() Command { return new(KeepReasons) },
}

// KeepSpells stores a chapter of final windows.
type KeepSpells struct {
	Through int64 `json:"through"`
	// Chapter is empty for windows that are passed over.
	Chapter []byte `json:"-"`
}

// Kind implements Command.
func (*KeepSpells) Kind() Kind { return 1930 }

func (k *KeepSpells) bulk() *[]byte { return &k.Chapter }

func (k *KeepSpells) apply(c *change) ([]byte, error) {
	return c.appendUpTo(c.head.Settled(), streamSpells, keyChaptered, k.Through, k.Chapter)
}

// appendUpTo adds any item to a stream that is by windows, up to a newest. A key has the last of those.
func (c *change) appendUpTo(newest int64, stream raftlog.Stream, key []byte, window int64, item []byte) ([]byte, error) {
	var last int64
	if err := load(c.tx, key, &last); err != nil {
		return nil, err
	}
	if window <= last || window > newest {
		return refuse("window %d has been dealt with, or is not final", window)
	}
	if len(item) > 0 {
		c.tx.Append(stream, uint64(window), item)
	}
	return nil, c.save(key, window)
}

// Settled returns the last window up to which every record and late list is final, or lost.
func (h *Head) Settled() int64 { return min(h.Final, h.Last) }

// Chaptered returns the last window that a chapter covers or has passed over, or 0.
func (s *Store) Chaptered() (int64, error) {
	return view(s, func(r raftlog.Reader) (through int64, err error) {
		err = load(r, keyChaptered, &through)
		return through, err
	})
}

// Chapter returns the only chapter that may cover a window, or nil.
func (s *Store) Chapter(window int64) ([]byte, error) {
	chapter, err := view(s, func(r raftlog.Reader) (found []byte, err error) {
		err = r.Items(streamSpells, uint64(window), uint64(window+ChapterWindows), false, func(_ uint64, value []byte) bool {
			found = slices.Clone(value)
			return false
		})
		return found, err
	})
	if errors.Is(err, ErrLost) {
		return nil, nil
	}
	return chapter, err
}
