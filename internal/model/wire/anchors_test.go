package wire

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

func TestMalformedAnchorsAreRefused(t *testing.T) {
	many := make([]uint32, MaxAsked+1)
	for want, frame := range map[string][]byte{
		"cut short": Anchors{Asked: []uint32{1, 2}}.Frame()[:HeaderSize+32],
		"at most":   Anchors{Asked: many}.Frame(),
		"ascending": Anchors{Asked: many[:2]}.Frame(),
	} {
		if _, err := DecodeAnchors(frame[HeaderSize:]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v, want %q", err, want)
		}
	}
}

func TestALargeAnswerIsReadOnlyOnceAPollHasGivenItRoom(t *testing.T) {
	for room, want := range map[uint32]int{0: MaxAnchorsSize, 200_000: 200_000, 1 << 30: MostAnchorsRoom} {
		poll, err := DecodeAnchors(Anchors{Poll: true, Asked: []uint32{3}, Room: room}.Frame()[HeaderSize:])
		if err != nil || poll.AnswerSize() != want || len(poll.Lines) > 0 {
			t.Fatalf("a room of %d gives %+v, %v", room, poll, err)
		}
		answer := poll.Reply()
		answer.Lines = make([]byte, want-anchorsHeaderSize)
		if _, _, err := ReadFrameWithRoom(bytes.NewReader(answer.Frame()), 0, poll.AnswerSize); err != nil {
			t.Errorf("with a room of %d: %v", room, err)
		}
		if _, _, err := ReadFrame(bytes.NewReader(answer.Frame()), 0); errors.Is(err, ErrTooLarge) != (room > 0) {
			t.Errorf("%d bytes with no room: %v", want, err)
		}
	}
}
