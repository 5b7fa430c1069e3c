package main

import (
	"fmt"
	"math"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/probing/committee"
	"github.com/quorvet/quorvet/internal/collector/probe"
)

type tails struct {
	Lines  int           `default:"2000"`
	Seed   uint64        `default:"1"`
	Length time.Duration `default:"3h"`
	Usual  bool          `help:"Use the usual network, whose lines lose more than the stated law allows, and in longer bursts."`
}

func (t *tails) Run() error {
	told, trusting := &committee.Tails{}, &committee.Tails{Trusting: true}
	run := committee.New(committee.Config{
		Lines: access.New(t.Lines, access.Mix{Queued: access.Usual.Queued, Stated: !t.Usual}, t.Seed), Seats: 21, Seed: t.Seed,
		StateLimits: true, Liars: committee.Liars{Tip: true, Timed: true},
		OnProbe: func(seat int, r probe.Result) { told.Add(seat, r); trusting.Add(seat, r) },
	})
	for run.Now < t.Length {
		run.Next()
	}
	fmt.Printf("Of %d honest probes, the share that brought the odds against a healthy line to\nodds   the test  if it ignored the tips\n", told.Probes)
	for power := 2; power <= 9; power++ {
		fmt.Printf("%.0e  %.1e   %.1e\n", math.Pow10(power), float64(told.Past[power])/float64(told.Probes), float64(trusting.Past[power])/float64(told.Probes))
	}
	return nil
}
