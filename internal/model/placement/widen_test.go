package placement

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func widenTo(k int) func(*Draft) error { return func(d *Draft) error { return d.Widen(k) } }

// checkWidening holds each step to the rules of any other change.
func checkWidening(history []*Epoch) error {
	for i, e := range history[1:] {
		if _, err := UnmarshalEpoch(must.Get(e.MarshalBinary())); err != nil {
			return err
		}
		for c, committee := range e.Committees {
			if len(committee.Lines) == 0 {
				continue
			}
			if slices.ContainsFunc(committee.Members, func(id uint32) bool { return e.Collectors[id].Retired }) {
				return fmt.Errorf("epoch %d: committee %d has a vacant seat", e.Number, c)
			}
			if n := bits.OnesCount64(committee.Newcomers); n > max(2, SeatsPerStep(e.Rule.PerLine)) || (c < len(history[i].Committees) && n < e.Rule.PerLine-history[i].Rule.PerLine) {
				return fmt.Errorf("epoch %d: committee %d has %d newcomers", e.Number, c, n)
			}
		}
	}
	return nil
}

func TestAFleetThatGrowsAHundredfoldStaysSafe(t *testing.T) {
	e := must.Get(Synthetic(20_000, 100, 11, Key{}))
	unwidened := last(must.Get(settle(e, Constraints{}, enrol("new-", 11_900))))
	history := must.Get(settle(e, Constraints{}, func(d *Draft) error { return errors.Join(enrol("new-", 11_900)(d), d.Widen(21)) }))
	must.Do(checkWidening(history))
	end := last(history)
	if len(end.open()) != 571 || end.Rule.PerLine != 21 || end.Capture() > SafeCapture || unwidened.Capture() < 0.1 {
		t.Errorf("%d committees of %d, with a chance of capture of %g, against %g", len(end.open()), end.Rule.PerLine, end.Capture(), unwidened.Capture())
	}
	if d := Compare(e, end); len(d.Enrolled) != 11_900 || len(d.Retired) != 0 {
		t.Errorf("%d enrolled, %d retired", len(d.Enrolled), len(d.Retired))
	}
}

func TestWideningEndsWithEveryCommitteeThatTheFleetCanFill(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from := rapid.IntRange(3, 15).Draw(t, "from")
		to := rapid.IntRange(from+1, 25).Draw(t, "to")
		collectors := rapid.IntRange(to, 200).Draw(t, "collectors")
		e := must.Get(Synthetic(500, collectors, from, Key{}))
		history := must.Get(settle(e, Constraints{}, widenTo(to)))
		if err := checkWidening(history); err != nil {
			t.Fatal(err)
		}
		if end := last(history); end.Rule.PerLine != to || len(end.open()) != collectors/to || end.Change.Unfinished {
			t.Fatalf("%d committees of %d", len(end.open()), end.Rule.PerLine)
		}
	})
}

func TestWideningKeepsHostsApart(t *testing.T) {
	collectors := SyntheticCollectors(120)
	for i := range collectors {
		collectors[i].Host = fmt.Sprint("host-", i%12)
	}
	e := must.Get(NewEpoch(topology.SyntheticInventory(500), collectors, must.Get(Synthetic(500, 5, 5, Key{})).Rule, Key{}))
	history := must.Get(settle(e, Constraints{}, widenTo(11)))
	must.Do(checkWidening(history))
	if end := last(history); end.Rule.PerLine != 11 || len(end.open()) < 8 {
		t.Errorf("%d committees of %d", len(end.open()), end.Rule.PerLine)
	}
	for _, k := range []int{3, 13, 64} {
		if err := NewDraft(e, nil).Widen(k); err == nil {
			t.Errorf("12 hosts in committees of 5 were widened to %d", k)
		}
	}
}

func TestWideningWaitsForAFragileLine(t *testing.T) {
	e := must.Get(Synthetic(500, 44, 11, Key{}))
	constraints := fragile(e, 7)
	held := last(must.Get(settle(e, constraints, func(d *Draft) error { return errors.Join(enrol("new-", 40)(d), d.Widen(21)) })))
	k := held.Rule.PerLine
	if k != 11 || !held.Change.Unfinished || !slices.Equal(Holding(held, held, constraints), []uint32{7}) {
		t.Errorf("%d of %d members have seen the line healthy, and it is held by %v", witnesses(e, held, 7), k, Holding(held, held, constraints))
	}
	if end := last(must.Get(settle(held, Constraints{}, func(*Draft) error { return nil }))); end.Rule.PerLine != 21 {
		t.Errorf("once its baselines are kept, committees have %d seats", end.Rule.PerLine)
	}
}
