package relay

import (
	"net/netip"
	"testing"
	"testing/synctest"
)

func TestOneAddressCannotTakeAllTheHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g greetings
		idle, busy, honest := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
		held, made := 0, 0
		for g.begin(idle) {
			held++
		}
		for ; g.begin(busy); made++ {
			g.end(busy)
		}
		if held != mostGreetedFromOne || made != greetedAtOnce || !g.begin(honest) {
			t.Errorf("one address holds %d, and another made %d", held, made)
		}
	})
}
