package main

import (
	"io"
	"regexp"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Some begin at the top of a daily cycle, and so end only three tolerances from home. Their baselines follow them most of the way.
func TestNoDecayOfEightDecibelsInAnHourIsMissed(t *testing.T) {
	lengthy.Test(t)
	o := options{Pattern: regexp.MustCompile("^dsl-decay-hour$"), Seed: 13, Quick: true, Lines: 192, Polls: []time.Duration{5 * minute}, Liars: []liars{"none"}}
	if s := play(o.runs(io.Discard))[0].Tally; s.Missed > 0 {
		t.Errorf("%d of %d are missed", s.Missed, s.Faults)
	}
}
