package main

import (
	"fmt"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/probing/committee"
)

// lag runs the product's probers and tests in simulated time. Each line's address changes every five minutes, and the old one falls silent.
type lag struct {
	Lags     []time.Duration `default:"2s,5s,7s,9s,12s,15s,30s" help:"From a change until the collectors hear of it."`
	Lines    int             `default:"500"`
	Seed     uint64          `default:"122"`
	Unvoided bool            `help:"Go on counting the losses at the old address."`
}

func (l lag) Run() error {
	const trained, every, changes = 25 * time.Minute, 311 * time.Second, 4
	for _, late := range l.Lags {
		for _, liars := range []committee.Liars{{}, {Frame: true}} {
			lines := access.New(l.Lines, access.Usual, l.Seed)
			leases := committee.Leases{Every: every, From: trained, Lag: late, Unvoided: l.Unvoided}
			run := committee.New(committee.Config{Lines: lines, Seats: 21, Inventory: 20_000_000, Seed: l.Seed, Liars: liars, Leases: leases})
			score := &committee.Score{Lines: lines, From: trained}
			for run.Now < trained+changes*every {
				verdicts := run.Next()
				score.Add(run.Now, 0, verdicts)
			}
			fmt.Printf("lag %v, ten liars %v: %d changes gave %d false alerts and %d blind windows\n", late, liars.Frame, l.Lines*changes, score.False, score.Blind)
		}
	}
	return nil
}
