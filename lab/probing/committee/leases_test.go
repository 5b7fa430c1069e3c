package committee

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/lab/probing/access"
)

func TestLossesAtAnOldAddressRaiseNoAlert(t *testing.T) {
	t.Parallel()
	const from = 3 * time.Minute
	falseAlerts := func(unvoided bool) int {
		leases := Leases{Every: 50 * time.Second, From: from, Lag: 7 * time.Second, Unvoided: unvoided}
		s, _ := score(Config{Lines: access.New(60, access.Usual, 120), Seats: 21, Seed: 120, StateLimits: true, Leases: leases}, from, from+10*time.Minute)
		return s.False
	}
	if voided, counted := falseAlerts(false), falseAlerts(true); voided > 0 || counted == 0 {
		t.Errorf("%d false alerts, and %d if the losses count", voided, counted)
	}
}

func TestALineKeepsItsFaultAtANewAddress(t *testing.T) {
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
