package main

import (
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/model/placement"
)

func TestAnAttackerWhoKnowsTheTableTakesWholeCommittees(t *testing.T) {
	l := lab{random: rand.New(rand.NewPCG(1, 0))}
	groups, err := l.committees(placement.SyntheticCollectors(130), 13, 1)
	if err != nil {
		t.Fatal(err)
	}
	// With a quorum of 9, five liars hide a line: the 23 buy two committees and hide a third.
	y := layout{groups: groups, quorum: 9, lines: 1000}
	if got := y.damage(y.target(130, 23)); got != (damage{flooded: 200, hidden: 300}) {
		t.Errorf("%+v", got)
	}
}
