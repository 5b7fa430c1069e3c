package committee

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// An acceptance covers the trouble that a port has, and neither a worse one nor one after its repair.
func TestAnAcceptedPortAlertsOnlyForNewTrouble(t *testing.T) {
	t.Parallel()
	const perPort = 16
	for seed := range uint64(6) {
		loss := []float64{0.04 + 0.06*rand.New(rand.NewPCG(seed, 5)).Float64(), 1}[seed/4]
		run := New(Config{
			Lines: access.New(4*perPort, access.Mix{}, seed), Seats: []int{3, 7}[seed%2], Seed: seed,
			Topology: Topology{perPort, 2}, StateLimits: true, PlacesOnly: true,
		})
		// alerts has a port lose so much for some time, and counts the windows in which it alerts.
		alerts := func(port int, loss float64, lasts time.Duration) (windows int) {
			harm(run.Lines[port*perPort:][:perPort], access.Fault{From: run.Now, Until: 24 * time.Hour, Loss: loss})
			key := run.Topology.Key(port)
			for range lasts / Window {
				run.Next()
				if slices.ContainsFunc(run.Places, func(p fdr.PlaceCandidate) bool { return p.Key == key || p.Key == key.Dead() }) {
					windows++
				}
			}
			return windows
		}
		want := func(what string, windows int, some bool) {
			if windows > 0 != some {
				t.Errorf("seed %d, loss %.2f: %s alerts in %d windows", seed, loss, what, windows)
			}
		}
		want("a healthy port", alerts(0, 0, time.Minute), false)
		want("the fault", alerts(0, loss, 4*time.Minute), true)
		run.Accept(perPort)
		want("the accepted fault", alerts(0, loss, 15*time.Minute), false)
		want("another port's fault", alerts(2, 0.06, 4*time.Minute), true)
		alerts(2, 0, time.Minute)
		if loss < 1 && seed/2 == 0 {
			want("a worse fault", alerts(0, 0.35, 4*time.Minute), true)
			continue
		}
		want("the repaired port", alerts(0, 0, 15*time.Minute), false)
		want("the same fault again", alerts(0, loss, 4*time.Minute), true)
	}
}

// Members that were down as a port was accepted have yet to find its loss. Those that have long watched it know that it had none.
func TestAnAcceptanceWaitsForTheLossOnlyInMembersThatHaveJustStarted(t *testing.T) {
	t.Parallel()
	const perPort = 16
	for seed := range uint64(6) {
		loss := 0.04 + 0.06*rand.New(rand.NewPCG(seed, 6)).Float64()
		run := New(Config{
			Lines: access.New(4*perPort, access.Mix{}, seed), Seats: []int{3, 7}[seed%2], Seed: seed,
			Topology: Topology{perPort, 2}, StateLimits: true, PlacesOnly: true,
		})
		justStarted := seed < 4
		run.Next()
		if !justStarted {
			tally(run, 15*time.Minute)
		}
		run.Accept(perPort)
		harm(run.Lines[:perPort], access.Fault{From: run.Now, Until: time.Hour, Loss: loss})
		alerted := false
		for range 20 * time.Minute / Window {
			run.Next()
			alerted = alerted || slices.ContainsFunc(run.Places, func(p fdr.PlaceCandidate) bool { return p.Key == run.Topology.Key(0) })
		}
		if alerted == justStarted {
			t.Errorf("seed %d, loss %.2f: just started is %v, and alerted is %v", seed, loss, justStarted, alerted)
		}
	}
}

func TestAnAcceptedLossThatEasesStaysAccepted(t *testing.T) {
	t.Parallel()
	const perPort = 16
	for seed, eased := range []float64{0.05, 0.08} {
		run := New(Config{Lines: access.New(4*perPort, access.Mix{}, uint64(seed)), Seats: 3, Seed: uint64(seed), Topology: Topology{perPort, 2}, StateLimits: true, PlacesOnly: true})
		harm(run.Lines[:perPort], access.Fault{From: time.Minute, Until: time.Hour, Loss: 0.3})
		tally(run, 5*time.Minute)
		run.Accept(perPort)
		tally(run, time.Minute)
		harm(run.Lines[:perPort], access.Fault{From: run.Now, Until: time.Hour, Loss: eased})
		for range 15 * time.Minute / Window {
			run.Next()
			if slices.ContainsFunc(run.Places, func(p fdr.PlaceCandidate) bool { return p.Key == run.Topology.Key(0) }) {
				t.Fatalf("a loss that has eased to %v alerts at %v", eased, run.Now)
			}
		}
	}
}

// As after an upgrade, the members have run for only a few minutes as a port is accepted for its light.
func TestALossThatBeginsAfterAnAcceptanceIsNotAccepted(t *testing.T) {
	t.Parallel()
	const perPort = 16
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 7))
		run := New(Config{
			Lines: access.New(4*perPort, access.Mix{}, seed), Seats: []int{3, 7}[seed%2], Seed: seed,
			Topology: Topology{perPort, 2}, StateLimits: true, PlacesOnly: true,
		})
		tally(run, time.Duration(3+random.IntN(50))*Window)
		run.Accept(perPort)
		harm(run.Lines[:perPort], access.Fault{From: run.Now + time.Duration(random.IntN(12))*Window, Until: time.Hour, Loss: 0.06 + 0.04*random.Float64()})
		alerted := false
		for range 10 * time.Minute / Window {
			run.Next()
			alerted = alerted || slices.ContainsFunc(run.Places, func(p fdr.PlaceCandidate) bool { return p.Key == run.Topology.Key(0) })
		}
		if !alerted {
			t.Errorf("seed %d: the port never alerted", seed)
		}
	}
}

// The members have restarted, and hear of the acceptance before they have found the loss again.
func TestKnownIssueALossThatIsAcceptedJustAfterARestartAlertsAgain(t *testing.T) {
	t.Parallel()
	const perPort = 16
	run := New(Config{Lines: access.New(4*perPort, access.Mix{}, 1), Seats: 3, Seed: 1, Topology: Topology{perPort, 2}, StateLimits: true, PlacesOnly: true})
	harm(run.Lines[:perPort], access.Fault{From: run.Now, Until: time.Hour, Loss: 0.04})
	tally(run, 2*Window)
	run.Accept(perPort)
	alerted := false
	for range 10 * time.Minute / Window {
		run.Next()
		alerted = alerted || slices.ContainsFunc(run.Places, func(p fdr.PlaceCandidate) bool { return p.Key == run.Topology.Key(0) })
	}
	knownbug.Shows(t, alerted, "the accepted loss alerts")
}
