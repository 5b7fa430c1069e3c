package committee

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestKnownIssueLossSoonAfterAnOutageIsFoundLate(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const lines = 6
	medianAfter := func(earlierLoss float64) time.Duration {
		run := New(Config{Lines: access.New(lines, access.Mix{}, 1), Seats: 21, Seed: 1})
		tally(run, 3*time.Minute)
		harm(run.Lines, access.Fault{From: run.Now, Until: run.Now + time.Minute, Loss: earlierLoss})
		tally(run, 2*time.Minute)
		harm(run.Lines, access.Fault{From: run.Now, Until: time.Hour, Loss: 0.15})
		found := firstOf(run, Alert, 7*time.Minute)
		if len(found) < lines {
			t.Fatalf("only %d of %d lines alert", len(found), lines)
		}
		return found[lines/2]
	}
	usual, late := medianAfter(0), medianAfter(1)
	knownbug.Shows(t, late > usual+30*time.Second, "it takes %v, and %v with no outage before", late, usual)
}

// The members first meet the port after its acceptance.
func TestKnownIssueANewCommitteeAlertsForAPortsAcceptedLoss(t *testing.T) {
	t.Parallel()
	const perPort = 16
	run := New(Config{Lines: access.New(4*perPort, access.Mix{}, 1), Seats: 3, Seed: 1, Topology: Topology{perPort, 2}, StateLimits: true, PlacesOnly: true})
	harm(run.Lines[:perPort], access.Fault{Until: time.Hour, Loss: 0.08})
	run.Accept(perPort)
	alerts := firstPortsAlerts(run, 10*time.Minute)
	knownbug.Shows(t, alerts > 0, "the port alerts in %d windows", alerts)
}

// Members that probe at a fixed beat and pass no tips stand for pollers.
func TestKnownIssueHidersKeepAPolledLossyLineHealthyUntilAllOthersAreSure(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	healthyBeside := func(liars Liars) int {
		run := New(Config{Lines: access.New(6, access.Mix{}, 1), Seats: 21, Seed: 1, Every: time.Second, NoTips: true, Liars: liars})
		tally(run, 3*time.Minute)
		harm(run.Lines, access.Fault{From: run.Now, Until: time.Hour, Loss: 0.15})
		return tally(run, 10*time.Minute)[Healthy]
	}
	alone, hidden := healthyBeside(Liars{}), healthyBeside(Liars{Hide: true})
	knownbug.Shows(t, hidden > alone+alone/4, "six lossy lines read healthy %d times, and %d times with no liars", hidden, alone)
}

// An accepted port gets no extra pings, so the repair of a slight loss takes minutes to prove.
func TestKnownIssueAnAcceptedLossThatReturnsSoonAfterItsRepairIsStillAccepted(t *testing.T) {
	t.Parallel()
	const perPort = 16
	run := New(Config{Lines: access.New(4*perPort, access.Mix{}, 1), Seats: 3, Seed: 1, Topology: Topology{perPort, 2}, StateLimits: true, PlacesOnly: true})
	alerts := func(loss float64, lasts time.Duration) int {
		harm(run.Lines[:perPort], access.Fault{From: run.Now, Until: time.Hour, Loss: loss})
		return firstPortsAlerts(run, lasts)
	}
	alerts(0, time.Minute)
	if alerts(0.04, 4*time.Minute) == 0 {
		t.Fatal("the loss does not alert")
	}
	run.Accept(perPort)
	alerts(0.04, 10*time.Minute)
	alerts(0, time.Minute)
	again := alerts(0.04, 10*time.Minute)
	knownbug.Shows(t, again == 0, "back after a minute, it alerts in %d windows", again)
}

// firstPortsAlerts runs for some time, and counts the windows in which that port alerts.
func firstPortsAlerts(run *Committee, lasts time.Duration) (windows int) {
	for range lasts / Window {
		if run.Next(); slices.ContainsFunc(run.Places, func(p fdr.PlaceCandidate) bool { return p.Key == run.Topology.Key(0) }) {
			windows++
		}
	}
	return windows
}
