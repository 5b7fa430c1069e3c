package places

import (
	"math/rand/v2"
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

// Its fibre is cut, and spliced badly half an hour later.
func TestKnownIssueAPortThatComesBackFromAnOutageWithLessLightIsNotFound(t *testing.T) {
	p := newPort()
	p.poll(400, 0)
	p.window += 180
	found := p.poll(60, -1.2)
	knownbug.Shows(t, found == 0, "a loss of 1.2 dB is found in %d of 60 polls", found)
}

func TestKnownIssueAReportHasNoRoomForAllOfItsSmallPorts(t *testing.T) {
	const ports = 80
	findings := make([]Finding, ports)
	for i := range findings {
		findings[i] = Finding{Key: fdr.PlaceKey(2 * (i + 1)), P: stepP}
	}
	listed := Listed(findings, ports*fdr.FewestInPlace)
	knownbug.Shows(t, len(listed) < ports, "%d of %d degraded ports are listed", len(listed), ports)
}
