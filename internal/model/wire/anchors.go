package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// KindAnchors is a frame that holds an Anchors. It goes both ways, and gets no Status.
// Its forerunner up to 0.4.0 was kind 8, which must not be used again.
const KindAnchors Kind = 13

const (
	// MaxAnchorsSize bounds the body of a KindAnchors frame from a collector, unless a poll has given it more Room.
	MaxAnchorsSize = 64 << 10
	// MostAnchorsRoom is the most that a poll gives.
	MostAnchorsRoom = 512 << 10
	// MaxAsked is how many lines one question may be about.
	MaxAsked = 1024
)

// Anchors asks about some lines of a duty, or answers. An aggregator polls a committee
// for what its members have learnt. A collector asks an aggregator for what the log holds.
type Anchors struct {
	// Revision and Epoch name the assignment, and the duty in it, that the positions refer to.
	Revision, Epoch uint64
	// Window is the one in which the question was asked. An answer repeats it.
	Window int64
	// Poll says that the question is an aggregator's.
	Poll bool
	// Asked has a question's positions, ascending.
	Asked []uint32
	// Moved has, in the answer to a poll, the further lines whose anchors the member would now give differently.
	Moved lineset.Bitmap
	// Lines is an answer's anchor.Pack. It may leave out lines that were asked about.
	Lines []byte
	// Room is how large the answer to a poll about some lines may be, if that is over MaxAnchorsSize.
	// It takes the place of Lines in the frame, where collectors of 0.7.0 or earlier overlook it.
	Room uint32
}

// AnswerSize returns how large the body of a poll's answer may be.
func (a Anchors) AnswerSize() int { return int(min(max(a.Room, MaxAnchorsSize), MostAnchorsRoom)) }

// Reply returns an answer that has no lines yet.
func (a Anchors) Reply() *Anchors {
	return &Anchors{Revision: a.Revision, Epoch: a.Epoch, Window: a.Window, Poll: a.Poll}
}

// anchorsHeader is the fixed part of a frame's body. Asked, Moved and Lines follow.
type anchorsHeader struct {
	Revision, Epoch uint64
	Window          int64
	Poll            bool
	Asked, Moved    uint16 // their lengths
}

// These locate the parts of an anchorsHeader.
const pollAt, anchorsHeaderSize = 24, 29

// Frame returns a whole frame.
func (a Anchors) Frame() []byte {
	if a.Room > 0 {
		a.Lines = binary.BigEndian.AppendUint32(nil, a.Room)
	}
	size := anchorsHeaderSize + 4*len(a.Asked) + 8*len(a.Moved) + len(a.Lines)
	frame := binary.BigEndian.AppendUint32(append(make([]byte, 0, HeaderSize+size), byte(KindAnchors)), uint32(size))
	frame, _ = binary.Append(frame, binary.BigEndian, anchorsHeader{a.Revision, a.Epoch, a.Window, a.Poll, uint16(len(a.Asked)), uint16(len(a.Moved))}) // It fails only on other types.
	for _, position := range a.Asked {
		frame = binary.BigEndian.AppendUint32(frame, position)
	}
	for _, word := range a.Moved {
		frame = binary.BigEndian.AppendUint64(frame, word)
	}
	return append(frame, a.Lines...)
}

// AnswersPoll reports whether the body of a collector's KindAnchors frame is an answer, and not a question.
func AnswersPoll(body []byte) bool { return len(body) > pollAt && body[pollAt] != 0 }

// DecodeAnchors reads the body of a KindAnchors frame, but for its Lines. They share memory with it.
func DecodeAnchors(body []byte) (Anchors, error) {
	var h anchorsHeader
	read, err := binary.Decode(body, binary.BigEndian, &h)
	if err != nil || len(body) < read+4*int(h.Asked)+8*int(h.Moved) {
		return Anchors{}, errors.New("the frame of anchors is cut short")
	}
	if h.Asked > MaxAsked {
		return Anchors{}, fmt.Errorf("ask for the anchors of at most %d lines at a time", MaxAsked)
	}
	a := Anchors{h.Revision, h.Epoch, h.Window, h.Poll, make([]uint32, h.Asked), make(lineset.Bitmap, h.Moved), nil, 0}
	for _, part := range []any{a.Asked, []uint64(a.Moved)} {
		size, _ := binary.Decode(body[read:], binary.BigEndian, part) // Its length was checked.
		read += size
	}
	for i := 1; i < len(a.Asked); i++ {
		if a.Asked[i] <= a.Asked[i-1] {
			return Anchors{}, errors.New("ask for anchors in ascending order of position")
		}
	}
	a.Lines = body[read:]
	if a.Poll && len(a.Asked) > 0 && len(a.Lines) == 4 {
		a.Room, a.Lines = binary.BigEndian.Uint32(a.Lines), nil
	}
	return a, nil
}
