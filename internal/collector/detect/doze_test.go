package detect

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// dozingPlant returns a plant whose series are old enough to doze. Half of them are teaching at any time, and so awake.
func dozingPlant(t *testing.T, every int, wakeful bool) *plant {
	p := newPlant(t, teachers)
	p.every, p.wakeful = every, wakeful
	p.run(150 * max(every/10, 1))
	for _, m := range p.metrics {
		m.tails[m.sides[0]].Samples = max(m.tails[m.sides[0]].Samples, enoughSamples)
	}
	p.run(3 * dozeWindows)
	return p
}

func (d *Detector) dozingShare() float64 {
	dozing := 0.0
	for _, m := range d.metrics {
		for _, seen := range m.series.glances {
			dozing += oneIf(seen.dozing)
		}
	}
	return dozing / float64(d.total)
}

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// Two plants have the same samples, and the series of one never doze.
func TestDozingLosesNoFaultAndAddsNoAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	faults := []func(*plantLine){
		func(l *plantLine) { l.margin *= 0.8 },
		func(l *plantLine) { l.loss += 3 },
		func(l *plantLine) { l.delay *= 3 },
		func(l *plantLine) { l.errorsASecond += 30 },
		func(l *plantLine) { l.bytesASecond = 0 },
	}
	const faulty = 100
	for _, every := range []int{1, 10, 60} {
		var found [2][teachers]int
		for side, wakeful := range []bool{true, false} {
			p := dozingPlant(t, every, wakeful)
			if share := p.dozingShare(); wakeful == (share > 0.3) {
				t.Fatalf("at polls of %d s, %.2f of the series doze", every, share)
			}
			for window := 1; window <= 400; window++ {
				if line := window - 1; line < faulty {
					faults[line%len(faults)](&p.states[line])
				}
				p.run(1)
				for line, value := range p.verdicts.p {
					if value <= clearAt && found[side][line] == 0 {
						found[side][line] = window
					}
				}
			}
		}
		late := 0
		for line, awake := range found[0] {
			dozing := found[1][line]
			if (awake == 0) != (dozing == 0) || line < faulty && awake == 0 {
				t.Errorf("at polls of %d s, line %d alerts in window %d, and in %d if it may doze", every, line, awake, dozing)
			}
			late += int(oneIf(dozing > awake))
		}
		if late > faulty/20 {
			t.Errorf("at polls of %d s, %d of %d faults are found later", every, late, faulty)
		}
	}
}

// A decay begins inside the band, where it makes the noise grow. The level may follow it the faster for that, in a doze too.
func TestADecayAlertsInTheSameWindowAfterADoze(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const decaying, decibelsAWindow = 300, 0.022
	var found [2][decaying]int
	for side, wakeful := range []bool{true, false} {
		p := dozingPlant(t, 2, wakeful)
		for window := 1; window <= 500; window++ {
			for line := range decaying {
				p.states[line].margin -= decibelsAWindow
			}
			p.run(1)
			for line, value := range p.verdicts.p[:decaying] {
				if value <= clearAt && found[side][line] == 0 {
					found[side][line] = window
				}
			}
		}
	}
	for line, awake := range found[0] {
		if dozing := found[1][line]; awake == 0 || dozing != awake {
			t.Errorf("line %d alerts in window %d, and in %d if it may doze", line, awake, dozing)
		}
	}
}

func TestADozeLearnsWhatTheFullTestWould(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	awake, dozing := dozingPlant(t, 10, true), dozingPlant(t, 10, false)
	awake.run(500)
	dozing.run(500)
	for id, m := range dozing.metrics {
		astray := 0 // A window on the very edge of some rule may go either way.
		for slot, s := range m.series.all {
			if s.dozed.windows > 0 {
				s.catchUp(m, new(scratch))
			}
			_, other, _ := awake.view(ref{int32(id), int32(slot)})
			got, want := &s.Baseline, &other.Baseline
			near := func(a, b, share float64) bool { return math.Abs(a-b) <= share*want.Noise+1e-9 }
			levels := near(got.Level, want.Level, 0.1) && near(got.Anchor, want.Anchor, 0.2) && got.Last == want.Last
			noises := near(got.Noise, want.Noise, 0.05) && near(got.Wander, want.Wander, 0.05)
			astray += int(oneIf(!levels || !noises))
			sameErrors, sameTimes := got.Lasting == want.Lasting && got.Rate == want.Rate, s.Until == other.Until && s.Reader.LastTime == other.Reader.LastTime
			if m.errors() && !sameErrors || !sameTimes {
				t.Fatalf("%s of line %d has learnt\n%+v, and not\n%+v", m.name, slot, *s, *other)
			}
		}
		if astray > teachers/100 {
			t.Errorf("%d series of %s have another level or noise", astray, m.name)
		}
	}
}

// A line's next collectors hold it against these.
func TestADozingSeriesGivesTheAnchorThatItWouldAwake(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	awake, dozing := dozingPlant(t, 10, true), dozingPlant(t, 10, false)
	awake.run(100)
	dozing.run(100)
	for line := range teachers {
		others := awake.Survey(line)
		for i, s := range dozing.Survey(line) {
			got, has := s.Anchor()
			want, had := others[i].Anchor()
			if got.Sizes[anchor.Former]+want.Sizes[anchor.Former] > 0 { // A doze does not go back to a former level, until it ends.
				continue
			}
			near := func(a, b float32) bool { return max(a-b, b-a) <= want.Sizes[anchor.Tolerance]/10 }
			if has != had || got.Kind != want.Kind || got.Marks != want.Marks || !near(got.Level, want.Level) || !slices.EqualFunc(got.Sizes[:], want.Sizes[:], near) {
				t.Errorf("%s of line %d gives %+v, and not %+v", s.Name, line, got, want)
			}
		}
	}
}

// One plant is forecast, surveyed, graphed and saved at any time. None of that may wake a series, or change what it learns.
func TestLookingAtDozingSeriesChangesNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	left, watched := dozingPlant(t, 2, false), dozingPlant(t, 2, false)
	random := rand.New(rand.NewPCG(3, 4))
	for window := range 3 * dozeWindows {
		number := int64(firstTest + left.window)
		for _, p := range []*plant{left, watched} {
			p.states[window].margin -= 5
			for second := 10 * p.window; second < 10*p.window+10; second++ {
				p.poll(second)
				if p == watched {
					[]func(){
						func() { p.Forecast(number) }, func() { p.Survey(random.IntN(teachers)) },
						func() { p.TakePoints(nil, random.IntN(teachers)) }, func() { saved(t, p.Detector) },
					}[random.IntN(4)]()
				}
			}
			p.Close(number)
			p.window++
		}
		if !slices.EqualFunc(left.verdicts.p, watched.verdicts.p, sameBits) {
			t.Fatalf("the verdicts differ in window %d", window)
		}
	}
	if !slices.Equal(saved(t, left.Detector), saved(t, watched.Detector)) || watched.dozingShare() != left.dozingShare() {
		t.Error("they have learnt different baselines")
	}
}

func TestAChangeWakesASeriesAndLosesNothingOfIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	p := dozingPlant(t, 10, false)
	m := p.metrics[0]
	slot := int32(slices.IndexFunc(m.series.rows, func(r row) bool { return r.dozing }))
	if slot < 0 {
		t.Fatal("no series dozes")
	}
	want := *m.series.read(int(slot), new(series))
	want.Own = true
	m.at(slot).Own = true
	if z := m.series.dozeOf(slot); z != nil || !reflect.DeepEqual(m.at(slot), &want) {
		t.Errorf("it has the doze %v, and is\n%+v, not\n%+v", z, m.at(slot), want)
	}
}

func TestABandEndsWhereValuesBeginToCount(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 1000 {
		noisy, step := 3*random.Float64(), random.Float64()
		test := sideTest{reference: reference{stated: random.Float64(), step: step, least: 1.5 * step}}
		test.bound, test.nearer = test.stated+noisy, max(0.6*test.stated, 0.85*noisy)
		bad := func(move float64) bool { b, _ := test.judge(1, move); return b > 0 }
		doubted := func(move float64) bool { _, d := test.judge(1, move); return d > 0 }
		if good, sure := test.goodUpTo(false), test.goodUpTo(true); bad(good-1e-9) || !bad(good+1e-9) || doubted(sure-1e-9) || !doubted(sure+1e-9) {
			t.Fatalf("%+v is good up to %g, and surely so up to %g", test.reference, good, sure)
		}
	}
}
