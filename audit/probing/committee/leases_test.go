package committee

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestLossesAtAnOldAddressRaiseNoAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const from = 3 * time.Minute
	falseAlerts := func(unvoided bool) int {
		leases := Leases{Every: 71 * time.Second, From: from, Lag: 7 * time.Second, Unvoided: unvoided}
		s, _ := score(Config{Lines: access.New(60, access.Usual, 120), Seats: 21, Seed: 120, StateLimits: true, Leases: leases}, from, from+10*time.Minute)
		return s.False
	}
	if voided, counted := falseAlerts(false), falseAlerts(true); voided > 0 || counted == 0 {
		t.Errorf("%d false alerts, and %d if the losses count", voided, counted)
	}
}

func TestALineKeepsItsFaultAtANewAddress(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const from = 3 * time.Minute
	lines := access.New(60, access.Mix{}, 121)
	Plant(lines, 121, 0.15, from, time.Minute, time.Hour, Dead, Lossy)
	leases := Leases{Every: 3 * time.Minute, From: from + 4*time.Minute, Lag: 2 * time.Second}
	s, _ := score(Config{Lines: lines, Seats: 21, Seed: 121, StateLimits: true, Leases: leases}, from, from+12*time.Minute)
	if s.Since[Alert] < 500 || s.Since[Healthy] > 0 || 50*s.Since[Blind] > s.Since[Alert] {
		t.Errorf("once found, the faults were healthy, blind and alerting in %v windows", s.Since)
	}
}

func TestNewAddressesHideNoDeadOrFlappingLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const from = 3 * time.Minute
	// Each line gets a new address whenever it comes up, or every 5 s if it never does.
	for _, down := range []time.Duration{0, 8 * time.Second, 15 * time.Second, 35 * time.Second} {
		lines, every := access.New(15, access.Mix{}, 123), cmp.Or(2*down, 5*time.Second)
		for i := range lines {
			lines[i].Fault = access.Fault{From: from + every*time.Duration(i)/15 + down, Until: time.Hour, Loss: 1, Flap: down}
		}
		kind := KindOf(lines[0].Fault)
		fixed, _ := score(Config{Lines: slices.Clone(lines), Seats: 21, Seed: 123, StateLimits: true}, from, from+3*time.Minute)
		s, _ := score(Config{Lines: lines, Seats: 21, Seed: 123, StateLimits: true, Leases: Leases{Every: every, From: from}}, from, from+3*time.Minute)
		if found := s.Found(kind, 0); !(found.Quantile(1) <= fixed.Found(kind, 0).Quantile(1)+40) || s.AllClear > 0 || s.False > 0 {
			t.Errorf("down for %v: found after %.0f s, and not %.0f; called healthy in %d windows, with %d false alerts", down, found, fixed.Found(kind, 0), s.AllClear, s.False)
		}
	}
}

// Its collectors see just what they would of a line that died, and came back at a new address.
func TestLimitALineWhoseNewAddressComesLateAlertsUntilThen(t *testing.T) {
	t.Parallel()
	const from = 3 * time.Minute
	leases := Leases{Every: time.Hour, From: from, Lag: 35 * time.Second}
	s, run := score(Config{Lines: access.New(10, access.Mix{}, 124), Seats: 21, Seed: 124, StateLimits: true, Leases: leases}, from, from+50*time.Second)
	if !s.FalseLines[0] || run.Next()[0] != Healthy {
		t.Errorf("the lines %v alerted, or the first is not healthy again", s.FalseLines)
	}
}
