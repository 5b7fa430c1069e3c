package relayed

import (
	"testing"
	"time"
)

// A relay that has just restarted hears of an edit, and ends the connections that its members have only now made.
func TestAConnectionThatHadCaughtUpIsReplacedAtOnceEvenAfterAnOutage(t *testing.T) {
	b, now := newBackOff(), time.Unix(1e9, 0)
	for range 30 {
		pause := b.after(now, false, false)
		if now = now.Add(pause); pause > 1500*time.Millisecond {
			t.Errorf("a relay that is back would wait %v for this member", pause)
		}
	}
	if pause := b.after(now, false, true); pause > 75*time.Millisecond {
		t.Errorf("it pauses for %v", pause)
	}
}

func TestARelayThatKeepsHangingUpCostsFewHandshakes(t *testing.T) {
	b, began, connections := newBackOff(), time.Unix(1e9, 0), 0
	for now := began; now.Sub(began) < 100*time.Second; connections++ {
		now = now.Add(b.after(now, false, true))
	}
	if connections > 600 {
		t.Errorf("%d connections in 100 s", connections)
	}
}
