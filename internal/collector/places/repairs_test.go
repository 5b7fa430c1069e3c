package places

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestAFallEndsOnlyOnceWhatIsLeftOfItWouldBeNoFall(t *testing.T) {
	random := rand.New(rand.NewPCG(81, 1))
	for range 100 {
		p, left := newPort(), 0.7+random.Float64()
		fall := left + 0.2 + 5*random.Float64()
		p.poll(60, 0)
		p.poll(10, -fall)
		if partly, _, wholly := p.poll(40, -left), p.poll(3, 0), p.poll(40, 0); partly != 40 || wholly != 0 {
			t.Fatalf("a fall of %.1f dB is found in %d of 40 polls with %.1f dB left, and in %d after its whole repair", fall, partly, left, wholly)
		}
	}
}

func TestARepairInTwoStepsEndsAFallAsOneStepDoes(t *testing.T) {
	for _, between := range []float64{0.2, 0.45, 0.9} {
		p := newPort()
		p.poll(60, 0)
		p.poll(25, -1.8)
		p.poll(25, -between)
		if _, found := p.poll(10, -0.2), p.poll(40, -0.2); found > 0 {
			t.Errorf("by way of %v dB, a fall is still found in %d of 40 polls with 0.2 dB left", between, found)
		}
	}
}

// Each tolerance of a power is a share of its level, so a rise counts for more of them than the fall that it undoes.
func TestStepsInWattsAddUpAsInDecibels(t *testing.T) {
	random := rand.New(rand.NewPCG(82, 1))
	for range 16 {
		p, left, step := newPort(), 0.8+random.Float64(), 1+8*random.Float64()
		p.metric, p.level = "rx_power_watts", func(_ int, dB float64) float64 { return 1e-5 * math.Pow(10, dB/10) }
		p.poll(60, 0)
		first := []float64{-left - step, step}[random.IntN(2)]
		p.poll(10, first)
		if _, found := p.poll(3, -left), p.poll(40, -left); found != 40 {
			t.Fatalf("by way of %.1f dB, a loss of %.1f dB is found in %d of 40 polls", first, left, found)
		}
	}
}

func TestAReportHasRoomForAllOfItsSmallPorts(t *testing.T) {
	const ports, dead = 80, 30
	var findings []Finding
	var want []fdr.PlaceKey
	for i := range ports {
		key := fdr.PlaceKey(2 * (i + 1))
		findings = append(findings, Finding{Key: key, P: stepP / float64(ports-i)})
		if i < dead {
			findings, key = append(findings, Finding{Key: key, Dead: true, P: clearAt}), key.Dead()
		}
		want = append(want, key)
	}
	listed := Listed(findings, ports*fdr.FewestInPlace)
	for _, key := range want {
		if !slices.ContainsFunc(listed, func(p fdr.PlaceP) bool { return p.Key == key }) {
			t.Errorf("%v is not listed", key)
		}
	}
}

func TestKnownIssueOneModemThatIsOffHidesTheRepairOfAPortOfFourLines(t *testing.T) {
	p := newPort()
	p.SetPools(p.lines, []Pool{{Key: 1, Lines: sixteen[:4]}})
	p.poll(200, 0)
	if p.poll(10, -1.5) == 0 {
		t.Fatal("the fall was not found")
	}
	level := p.level
	p.level = func(line int, dB float64) float64 {
		if line == 0 {
			return 0 // It has no reading.
		}
		return level(line, dB)
	}
	onset := p.window
	p.poll(10, -1.5)
	p.poll(100, 0)
	knownbug.Shows(t, p.Witness(0).cleared < onset, "after 100 good polls of three lines, the fall has not ended")
}
