package state

import (
	"errors"
	"fmt"
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// base is a whole set of lines, in a stream of its own. Its window is 0 if there is none. Most blind lines
// stay blind for days, and off lines for hours, so a record lists only how they differ from a base.
type base struct {
	window int64
	lines  []uint32
}

// bases has the newest of each kind.
type bases struct{ blind, off base }

// differ returns what a window's record lists of some lines, and the window of the base from which those differ, or 0.
// spent counts the lines that were listed against this base. A new one is written when they add up to its size.
func (b *base) differ(tx raftlog.Tx, stream raftlog.Stream, spent *int, window int64, lines []uint32) (listed []uint32, from int64) {
	if len(lines) < 64 {
		return lines, 0
	}
	listed = lineset.Xor(lines, b.lines)
	if *spent += len(listed); *spent >= len(lines) {
		tx.Append(stream, uint64(window), lineset.Append(nil, lines))
		*b, listed, *spent = base{window: window, lines: lines}, nil, 0
	}
	return listed, b.window
}

// undiffer is the inverse of differ.
func undiffer(r raftlog.Reader, stream raftlog.Stream, from int64, listed []uint32, limit int) ([]uint32, error) {
	if from == 0 {
		return listed, nil
	}
	whole, err := lastBase(r, stream, from, limit)
	if err == nil && whole.window != from {
		err = fmt.Errorf("the lines that window %d first listed are missing", from)
	}
	return lineset.Xor(listed, whole.lines), err
}

// lastBase returns the newest base written up to a window.
func lastBase(r raftlog.Reader, stream raftlog.Stream, through int64, limit int) (b base, err error) {
	scanErr := r.Items(stream, 0, uint64(through)+1, true, func(seq uint64, value []byte) bool {
		b.window = int64(seq)
		b.lines, _, err = lineset.Decode(nil, value, limit)
		return false
	})
	return b, errors.Join(scanErr, err)
}

func lastBases(r raftlog.Reader, through int64) (bases, error) {
	blind, blindErr := lastBase(r, streamBlind, through, math.MaxInt32)
	off, offErr := lastBase(r, streamOff, through, math.MaxInt32)
	return bases{blind, off}, errors.Join(blindErr, offErr)
}
