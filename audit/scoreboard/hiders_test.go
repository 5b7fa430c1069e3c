package main

import (
	"io"
	"regexp"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// pingedBesideHiders returns the score of a kind of line that each member's own poller probes once a minute.
func pingedBesideHiders(kind string) tally {
	o := options{Pattern: regexp.MustCompile("^" + kind + "$"), Seed: 13, Quick: true, Lines: 160, Polls: []time.Duration{minute}, Liars: []liars{hide}}
	return play(o.runs(io.Discard))[0].Tally
}

// All honest members see the same outages, and so become sure together.
func TestAHintOfARepairLetsNoFlappingLineReadHealthyBesideHiders(t *testing.T) {
	lengthy.Test(t)
	if s := pingedBesideHiders("ping-flaps"); s.Missed > 0 || 100*s.Hidden > 22*s.Ill {
		t.Errorf("%d faults are missed, and %d of %d windows read healthy", s.Missed, s.Hidden, s.Ill)
	}
}

// Some honest members see a hint of a repair and have no verdict, while the p-values of others are short of a clear fault.
func TestALossyLineIsBlindBesideHidersUntilEveryPollerIsSure(t *testing.T) {
	lengthy.Test(t)
	if s := pingedBesideHiders("ping-loss-30"); 3*s.Hidden > s.Ill {
		t.Errorf("%d of %d windows read healthy", s.Hidden, s.Ill)
	}
}
