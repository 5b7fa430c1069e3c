package collector

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// twoWays has a line's two healthy levels, under their old labels and their new ones.
var twoWays = levels{"1": 18, "2": 28, "3": 18, "4": 28}

// Each collector has two pollers of its own, whose series differ only in the pollers' names. L3 fails as the old collector dies.
func TestAMoveLearnsNoFaultInSeriesWithOtherLabels(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		old := newBenchOn(t, "", nil)
		old.feedWays(40, "instance", []string{"1", "2"}, twoWays, twoWays)
		b := successorOf(t, old)
		reports := b.feedWays(70, "instance", []string{"3", "4"}, twoWays, levels{"3": 18, "4": 8})
		wantStory(t, reports, 3, `[^.]+`)
		wantStory(t, reports, 2, `\?{0,22}\.+`)
		wantStory(t, b.feedWays(40, "instance", []string{"3", "4"}, twoWays, twoWays), 3, `\?{0,25}\.+`)
	})
}

func TestAFaultWhoseLabelsChangeInAMoveEndsWithItsRepair(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		old := newBenchOn(t, "", nil)
		old.feedWays(40, "ifIndex", []string{"1", "2"}, twoWays, twoWays)
		wantStory(t, old.feedWays(10, "ifIndex", []string{"1", "2"}, twoWays, levels{"1": 18, "2": 8}), 3, `.?A+`)
		wantStory(t, heirOf(t, old, nil).feedWays(100, "ifIndex", []string{"3", "4"}, twoWays, twoWays), 3, `\?{0,36}\.+`)
	})
}

// One of a line's interfaces falls by 10 dB, before its move or during it, and may land on another's level. All get new numbers, in any order.
func TestARenumberedLineIsHealthyOnlyOnceItIsRepaired(t *testing.T) {
	lengthy.Test(t)
	seeds := map[string]uint64{}
	for seed := range uint64(8) {
		seeds[fmt.Sprint(seed)] = seed
	}
	eachCase(t, seeds, func(t *testing.T, _ string, seed uint64) {
		random, healthy := rand.New(rand.NewPCG(seed, 0)), levels{}
		var before, after []string
		for i, to := range random.Perm(2 + random.IntN(2)) {
			before, after = append(before, fmt.Sprint(i)), append(after, fmt.Sprint(10+to))
			healthy[before[i]] = float64(18 + 10*random.IntN(3))
			healthy[after[i]] = healthy[before[i]]
		}
		faulty := maps.Clone(healthy)
		faulty[before[0]] -= 10
		faulty[after[0]] -= 10
		b := newBenchOn(t, "", nil)
		if b.feedWays(30, "ifIndex", before, healthy, healthy); seed%2 == 0 {
			b = successorOf(t, b)
		} else {
			b.feedWays(5, "ifIndex", before, healthy, faulty)
			b = heirOf(t, b, nil)
		}
		wantStory(t, b.feedWays(45, "ifIndex", after, healthy, faulty), 3, `[^.]+`)
		wantStory(t, b.feedWays(45, "ifIndex", after, healthy, healthy), 3, `\?{0,36}\.+`)
		wantStory(t, b.feedWays(5, "ifIndex", after, healthy, faulty), 3, `.?A+`)
	})
}

// The fault is there in one window of every fifteen.
func TestAFaultThatComesAndGoesDoesNotEndWithItsLabels(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		old := newBenchOn(t, "", nil)
		old.feedWays(30, "ifIndex", []string{"1", "2"}, twoWays, twoWays)
		old.feedWays(5, "ifIndex", []string{"1", "2"}, twoWays, levels{"1": 18, "2": 8})
		b := heirOf(t, old, nil)
		b.feedWays(10, "ifIndex", []string{"3", "4"}, twoWays, twoWays)
		for range 4 {
			wantStory(t, b.feedWays(14, "ifIndex", []string{"3", "4"}, twoWays, twoWays), 3, `[^.]+`)
			b.feedWays(1, "ifIndex", []string{"3", "4"}, twoWays, levels{"3": 18, "4": 8})
		}
	})
}
