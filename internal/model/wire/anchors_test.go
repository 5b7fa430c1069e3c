package wire

import (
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
