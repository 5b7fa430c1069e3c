package handover

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func says(usual, noise float64) wire.Expected {
	return wire.Expected{Complete: true, Baselines: []wire.Baseline{{Metric: "snr", Usual: usual, Noise: noise, Alerting: true}}}
}

// However few honest members answer, a complete result is close to what they say. If a majority do, it is complete.
func TestLiarsCannotChooseWhatIsExpected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		majority := rapid.IntRange(2, 11).Draw(t, "majority")
		liars := rapid.IntRange(0, majority-1).Draw(t, "liars")
		honest := rapid.IntRange(0, 2*majority-1-liars).Draw(t, "honest")
		var answers []wire.Expected
		for range honest {
			answers = append(answers, says(rapid.Float64Range(29.9, 30.1).Draw(t, "usual"), rapid.Float64Range(0.25, 0.4).Draw(t, "noise")))
		}
		lie := rapid.Custom(func(t *rapid.T) wire.Baseline {
			return wire.Baseline{
				Metric: rapid.SampledFrom([]string{"snr", "snr", "other"}).Draw(t, "metric"),
				Usual:  rapid.SampledFrom([]float64{-1e30, 3, 29, 30, 1e30}).Draw(t, "usual"), Noise: rapid.SampledFrom([]float64{0, 0.3, 1, 1e30}).Draw(t, "noise"),
				Wander: rapid.SampledFrom([]float64{0, 1e30}).Draw(t, "wander"), Step: rapid.SampledFrom([]float64{0, 1e30}).Draw(t, "step"), Strays: rapid.SampledFrom([]float64{0, 1}).Draw(t, "strays"),
			}
		})
		shared := rapid.SliceOfN(lie, 0, 3).Draw(t, "shared lie")
		for range liars {
			answers = append(answers, wire.Expected{Complete: true, Baselines: rapid.OneOf(rapid.Just(shared), rapid.SliceOfN(lie, 0, 3)).Draw(t, "lie")})
		}
		got := agree(answers, majority)
		if !got.Complete {
			if honest >= majority {
				t.Fatalf("liars spoilt a majority's answer: %+v", got)
			}
			return
		}
		if len(got.Baselines) != 1 || got.Baselines[0].Metric != "snr" || math.Abs(got.Baselines[0].Usual-30) > 0.5 || got.Baselines[0].Noise < 0.25 ||
			max(got.Baselines[0].Noise, got.Baselines[0].Wander, got.Baselines[0].Step, 10*got.Baselines[0].Strays) > 1.6 {
			t.Fatalf("%+v", got)
		}
	})
}

func TestLevelsThatDependOnThePollerAreCoveredButNotComplete(t *testing.T) {
	got := agree([]wire.Expected{says(8, 0.2), says(10, 0.2), says(11, 0.2), says(13, 0.2), says(30, 0.2)}, 3)
	want := []wire.Baseline{{Metric: "snr", Usual: 11, Noise: 2, Wander: 2, Alerting: true}}
	if got.Complete || !slices.Equal(got.Baselines, want) {
		t.Errorf("%+v", got)
	}
}

func TestASpareBaselineIsPassedOnOnlyIfItIsAgreed(t *testing.T) {
	for spread, want := range map[float64]int{0: 1, 5: 0} {
		var answers []wire.Expected
		for i := range 5 {
			answers = append(answers, wire.Expected{Complete: true, Baselines: []wire.Baseline{{Metric: "rtt", Usual: 10 + spread*float64(i), Noise: 0.2, Spare: true}}})
		}
		if got := agree(answers, 3); !got.Complete || len(got.Baselines) != want {
			t.Errorf("levels %g apart give %+v", spread, got)
		}
	}
}

func TestAProbeHasWorkedIfAMajoritySaysSo(t *testing.T) {
	honest, liar := wire.Expected{Complete: true, Worked: []string{"ping"}}, wire.Expected{Complete: true, Worked: []string{"link", "link", "link"}}
	if got := agree([]wire.Expected{honest, liar, honest, liar, honest}, 3); !got.Complete || !slices.Equal(got.Worked, honest.Worked) {
		t.Errorf("%+v", got)
	}
	if got := agree([]wire.Expected{honest, liar, honest, liar}, 3); got.Complete || got.Worked != nil {
		t.Errorf("with one honest member away: %+v", got)
	}
}

func TestARateOfErrorsIsPassedOnOnlyIfAMajorityIsNearIt(t *testing.T) {
	for rates, want := range map[[3]float64]float64{{0.05, 0.052, 9}: 0.052, {0, 0.05, 0.05}: 0.05, {0, 0.01, 0.05}: 0} {
		var answers []wire.Expected
		for _, rate := range rates {
			answer := says(0, 0.2)
			answer.Baselines[0].Rate = rate
			answers = append(answers, answer)
		}
		if got := agree(answers, 2); got.Complete != (want > 0) || got.Baselines[0].Rate != want {
			t.Errorf("%v give %+v, want a rate of %g", rates, got, want)
		}
	}
}

func TestACountersBeatIsPassedOnOnlyIfAMajorityIsNearIt(t *testing.T) {
	for beats, want := range map[[3]float64]float64{{1, 30, 31}: 30, {0, 2, 30}: 0} {
		var answers []wire.Expected
		for _, beat := range beats {
			answer := says(0, 0.2)
			answer.Baselines[0].Beat, answer.Baselines[0].Leap = beat, 1000
			answers = append(answers, answer)
		}
		if got := agree(answers, 2).Baselines[0]; got.Beat != want || got.Leap != 1000 {
			t.Errorf("%v give %+v, want a beat of %g", beats, got, want)
		}
	}
}

// A reserve is close to what honest members say, or is what it was. Liars cannot erase it, nor have its metric not waited for.
func TestLiarsCannotChooseAReserve(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		majority := rapid.IntRange(2, 11).Draw(t, "majority")
		liars := rapid.IntRange(1, majority-1).Draw(t, "liars")
		honest := rapid.IntRange(majority-liars, 2*majority-1-liars).Draw(t, "honest")
		truth := wire.Baseline{Metric: "snr", Usual: 30, Noise: 0.3, Below: 1}
		answers := slices.Repeat([]wire.Expected{{Complete: true, Baselines: []wire.Baseline{truth}}}, honest)
		lies := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) wire.Baseline {
			return wire.Baseline{
				Metric: rapid.SampledFrom([]string{"snr", "other"}).Draw(t, "metric"), Usual: rapid.SampledFrom([]float64{3, 30, 60}).Draw(t, "usual"),
				Noise: rapid.SampledFrom([]float64{0, 0.3, 1e30}).Draw(t, "noise"), Below: rapid.SampledFrom([]float64{0, 1e30}).Draw(t, "below"),
				Unknown: rapid.Bool().Draw(t, "unknown"), Stopped: rapid.Bool().Draw(t, "stopped"), Alerting: rapid.Bool().Draw(t, "alerting"),
			}
		}), 0, 3)
		shared := lies.Draw(t, "shared lie")
		for range liars {
			answers = append(answers, wire.Expected{Complete: true, Baselines: rapid.OneOf(rapid.Just(shared), lies).Draw(t, "lie")})
		}
		got := agreeOnReserve(answers, majority, len(answers) == 2*majority-1, []wire.Baseline{truth}).Baselines
		if len(got) != 1 || got[0].Usual != 30 || got[0].Noise != 0.3 || got[0].Below != 1 || got[0].Stopped || got[0].Alerting {
			t.Fatalf("%d honest members and %d liars gave %+v", honest, liars, got)
		}
	})
}

// A newcomer would wait for good for a third series, which has no selector.
func TestAReserveAddsNoSeriesThatAFaultHasSincePartedInTwo(t *testing.T) {
	parted := []string{"link_up{name=lan}", "link_up{name=wan}"}
	got := withReserve(wire.Expected{Worked: parted, Failing: parted[1:], Baselines: []wire.Baseline{{Metric: "snr{end=far}"}}}, wire.Expected{
		Worked: []string{"link_up", "probe"}, Baselines: []wire.Baseline{{Metric: "link_up", Unknown: true}, {Metric: "snr"}, {Metric: "rtt"}},
	})
	if !slices.Equal(got.Worked, append(parted, "probe")) || !slices.Equal(got.Failing, parted[1:]) || len(got.Baselines) != 2 || got.Baselines[1].Metric != "rtt" {
		t.Errorf("%+v", got)
	}
}

// Its noise would hide the fault, or the next one.
func TestADelayOnWhichMembersDifferIsCompleteOnlyIfItsFaultDwarfsThat(t *testing.T) {
	for fault, want := range map[float64]bool{0: false, 10: false, 60: false, 300: true} {
		var answers []wire.Expected
		for _, usual := range []float64{32, 40, 48} {
			answers = append(answers, wire.Expected{Complete: true, Baselines: []wire.Baseline{{Metric: "rtt", Usual: usual, Now: usual + fault, Noise: 0.3, Alerting: fault > 0, Delay: true}}})
		}
		if got := agree(answers, 2); got.Complete != want {
			t.Errorf("a fault of %v ms gives %+v", fault, got)
		}
	}
}

// One of three honest members is away, so two liars can make up a majority. What they leave out must not be lost.
func TestLiarsCannotPlayAFaultDown(t *testing.T) {
	errors := wire.Baseline{Metric: "errors", Noise: 0.2, Rate: 0.01}
	with := func(edit func(b *wire.Baseline)) wire.Expected {
		b := errors
		edit(&b)
		return wire.Expected{Complete: true, Baselines: []wire.Baseline{b}}
	}
	alerting, risen := with(func(b *wire.Baseline) { b.Alerting = true }), with(func(b *wire.Baseline) { b.Evidence = 9 })
	for name, c := range map[string]struct{ truth, lie wire.Expected }{
		"not alerting":          {alerting, with(func(*wire.Baseline) {})},
		"no rate":               {alerting, with(func(b *wire.Baseline) { b.Rate = 0 })},
		"no rate, and not sure": {risen, with(func(b *wire.Baseline) { b.Rate = 0 })},
		"not failing":           {wire.Expected{Complete: true, Failing: []string{"link"}}, wire.Expected{Complete: true}},
		"stopped":               {alerting, with(func(b *wire.Baseline) { b.Alerting, b.Stopped = true, true })},
	} {
		for honest := 1; honest <= 3; honest++ {
			got := agree(append(slices.Repeat([]wire.Expected{c.truth}, honest), c.lie, c.lie), 3)
			if (got.Complete || honest == 3) && (!got.Complete || !slices.Equal(got.Failing, c.truth.Failing) || !slices.Equal(got.Baselines, c.truth.Baselines)) {
				t.Errorf("%s: %d honest members and two liars gave %+v", name, honest, got)
			}
		}
	}
}

// The liars give the true level, but leave out the rest. Only a majority can say that it no longer holds.
func TestLiarsCannotThinOutAReserve(t *testing.T) {
	truth := wire.Baseline{Metric: "errors", Usual: 1, Now: 1, Noise: 0.2, Rate: 0.01, Beat: 30, Reading: "cached"}
	for name, erase := range map[string]func(*wire.Baseline){
		"rate": func(b *wire.Baseline) { b.Rate = 0 }, "beat": func(b *wire.Baseline) { b.Beat = 0 }, "reading": func(b *wire.Baseline) { b.Reading = "" },
	} {
		less := truth
		erase(&less)
		for said, want := range map[int]wire.Baseline{2: truth, 3: less} {
			answers := slices.Repeat([]wire.Expected{{Complete: true, Baselines: []wire.Baseline{less}}}, 4)
			for i := said; i < len(answers); i++ {
				answers[i].Baselines = []wire.Baseline{truth}
			}
			if got := agreeOnReserve(answers, 3, false, []wire.Baseline{truth}).Baselines; !slices.Equal(got, []wire.Baseline{want}) {
				t.Errorf("%d of four answers lack the %s, and the reserve is %+v", said, name, got)
			}
		}
	}
}
