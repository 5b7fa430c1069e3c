package anchors

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// says is a member's offer of a signal with a tolerance of 2.
func says(level, noise float32, marks ...anchor.Marks) []anchor.Anchor {
	a := anchor.Anchor{Key: anchor.KeyOf("snr"), Kind: anchor.Gauge, Level: level}
	a.Sizes[anchor.Noise], a.Sizes[anchor.Tolerance] = noise, 2
	for _, mark := range marks {
		a.Marks |= mark
	}
	return []anchor.Anchor{a}
}

// ofFive returns what some members of five agree on.
func ofFive(stored []anchor.Anchor, offers ...[]anchor.Anchor) []anchor.Anchor {
	agreed, _ := (&ballot{offers: offers, majority: 3, unanimous: len(offers) == 5, faulty: true}).agree(stored)
	return agreed
}

// Whatever a minority offer, and whoever is silent, the anchor is the old one or lies with the honest members'.
func TestLiarsCannotChooseAnAnchor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		majority := rapid.SampledFrom([]int{2, 3, 11}).Draw(t, "majority")
		liars := rapid.IntRange(0, majority-1).Draw(t, "liars")
		b := ballot{majority: majority, faulty: true}
		for range rapid.IntRange(majority-liars, 2*majority-1-liars).Draw(t, "honest") {
			b.offers = append(b.offers, says(rapid.Float32Range(29.9, 30.1).Draw(t, "level"), 0.3, anchor.Blamed, anchor.Worked))
		}
		lie := says(rapid.SampledFrom([]float32{0, 29, 30, 31, 1e30}).Draw(t, "lie"), 0, anchor.Marks(rapid.IntRange(0, 63).Draw(t, "marks")))
		for which := range lie[0].Sizes {
			lie[0].Sizes[which] = rapid.SampledFrom([]float32{0, 0.3, 1e12}).Draw(t, "size")
		}
		lie = append(lie, anchor.Anchor{Key: anchor.KeyOf("zzz")})[rapid.IntRange(0, 1).Draw(t, "from"):]
		b.offers = append(b.offers, slices.Repeat([][]anchor.Anchor{lie}, liars)...)
		b.unanimous = len(b.offers) == 2*majority-1
		agreed, _ := b.agree(says(30.05, 0.3, anchor.Worked))
		if len(agreed) != 1 {
			t.Fatalf("they agree on %+v", agreed)
		}
		a, sizes := agreed[0], &agreed[0].Sizes
		if math.Abs(float64(a.Level)-30) > 0.6 || a.Marks != anchor.Blamed|anchor.Worked || sizes[anchor.Noise] < 0.3 ||
			max(sizes[anchor.Wander], sizes[anchor.Below], sizes[anchor.Above], sizes[anchor.Noise]/2.5, sizes[anchor.Rate], sizes[anchor.Strays], sizes[anchor.Fault]) > 0.5 {
			t.Fatalf("they agree on %+v", a)
		}
	})
}

func TestALevelThatDependsOnThePollerCoversMostMembers(t *testing.T) {
	var offers [][]anchor.Anchor
	for _, distance := range []float32{20, 36, 40, 44, 900} {
		offers = append(offers, says(distance, 0.1))
		offers[len(offers)-1][0].Sizes[anchor.Allowance] = 50
	}
	if got := ofFive(nil, offers...); got[0].Level != 40 || got[0].Sizes[anchor.Below] != 4 || got[0].Sizes[anchor.Above] != 4 {
		t.Errorf("they agree on %+v", got)
	}
}

func TestAProbeHasWorkedUntilAMajoritySaysOtherwise(t *testing.T) {
	up, never := []anchor.Anchor{{Key: anchor.KeyOf("ping"), Marks: anchor.Worked}}, []anchor.Anchor{{Key: anchor.KeyOf("ping")}}
	for _, c := range []struct {
		got  []anchor.Anchor
		want bool
	}{
		{ofFive(nil, up, up, up, never), true}, {ofFive(nil, up, up, never, never), false},
		{ofFive(up, up, up, never, never), true}, {ofFive(up, up, never, never, never), false},
	} {
		if c.got[0].Has(anchor.Worked) != c.want {
			t.Errorf("they agree on %+v, want worked to be %v", c.got, c.want)
		}
	}
}

func TestARateOfErrorsIsPassedOnOnlyIfAMajorityIsNearIt(t *testing.T) {
	for third, want := range map[float32]float32{0.11: 0.1, 0.9: 0, 0: 0} {
		offers := [][]anchor.Anchor{says(0, 0), says(0, 0), says(0, 0)}
		offers[0][0].Sizes[anchor.Rate], offers[1][0].Sizes[anchor.Rate], offers[2][0].Sizes[anchor.Rate] = 0.1, 0.1, third
		if got := ofFive(nil, offers...)[0].Sizes[anchor.Rate]; got != want {
			t.Errorf("with a third rate of %v they agree on %v", third, got)
		}
	}
}

// Two liars and a learner would otherwise store a fault's level.
func TestAnUncheckedLevelIsStoredOnlyIfEveryMemberAnswersAndNoneKnowsOfAFault(t *testing.T) {
	learnt, witness := says(15, 0.3, anchor.Unchecked), says(30, 0.3, anchor.Blamed)
	for name, c := range map[string]struct {
		got  []anchor.Anchor
		want float32
	}{
		"all answer":         {ofFive(nil, learnt, learnt, learnt, learnt, learnt), 15},
		"one is silent":      {ofFive(nil, learnt, learnt, learnt, learnt), 0},
		"one sees a fault":   {ofFive(nil, learnt, learnt, learnt, learnt, witness), 0},
		"there is an anchor": {ofFive(says(30, 0.3), learnt, learnt, learnt, learnt, learnt), 30},
	} {
		if c.got[0].Level != c.want || c.got[0].Has(anchor.Pending) != (c.want == 0) {
			t.Errorf("%s: they agree on %+v", name, c.got)
		}
	}
}

// One honest member is away. The liars give the true level, but not what a new collector needs beside it to see a rise of errors.
func TestLiarsCannotThinOutAnAnchor(t *testing.T) {
	for name, which := range map[string]int{"rate": anchor.Rate, "span": anchor.Span} {
		saying := func(size float32, marks anchor.Marks) []anchor.Anchor {
			offer := says(1, 0.2, marks)
			offer[0].Sizes[which] = size
			return offer
		}
		stored, truth, none, wild := saying(30, 0), saying(30, anchor.Blamed), saying(0, 0), saying(1e6, 0)
		for story, c := range map[string]struct {
			got  []anchor.Anchor
			want float32
		}{
			"two leave it out":     {ofFive(stored, truth, truth, none, none), 30},
			"two give a wild one":  {ofFive(stored, truth, truth, wild, wild), 30},
			"a majority have none": {ofFive(stored, truth, saying(0, anchor.Blamed), none, none), 0},
		} {
			if got := c.got[0]; got.Sizes[which] != c.want || got.Marks != anchor.Blamed {
				t.Errorf("the %s, if %s: they agree on %+v", name, story, got)
			}
		}
	}
}
