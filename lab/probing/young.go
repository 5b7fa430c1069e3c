package main

import (
	"fmt"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/probing/committee"
)

type young struct {
	Lines   int     `default:"3500" help:"How many lines a newcomer warms up on."`
	Added   int     `default:"200" help:"How many lines are added at once."`
	Seats   int     `default:"21" help:"The size of the committee."`
	Seed    uint64  `default:"1"`
	Limited float64 `default:"0.12" help:"The share of modems that limit pings."`
}

func (y *young) Run() error {
	mix, kinds := access.Usual, []committee.Kind{committee.Dead, committee.Lossy, committee.Slow}
	mix.Limited = y.Limited
	fmt.Println("Of faults on an added line with no limit, the share that is found, and the median seconds to the alert")
	for _, age := range []time.Duration{30 * time.Second, time.Minute, 3 * time.Minute, 5 * time.Minute, 10 * time.Minute} {
		lines := access.New(y.Added, mix, y.Seed)
		committee.Plant(lines, y.Seed, 0.3, age, committee.Window, time.Hour, kinds...)
		run, score := committee.New(committee.Config{Lines: lines, Seats: y.Seats, Seed: y.Seed}), committee.Score{Lines: lines}
		for run.Now < age+10*time.Minute {
			verdicts := run.Next()
			score.Add(run.Now, 0, verdicts)
		}
		fmt.Printf("at age %-6v", age)
		for _, kind := range kinds {
			found := score.Found(kind, 0)
			fmt.Printf("  %s %3.0f%% %4.0f", kind, 100*found.Within(time.Hour.Seconds()), found.Quantile(0.5))
		}
		fmt.Printf("  false alerts %d\n", score.False)
	}

	run := committee.New(committee.Config{Lines: access.New(y.Lines, mix, y.Seed), Seats: y.Seats, Seed: y.Seed, Coming: true})
	for run.Next(); run.Warm() < 0.9; {
		run.Next()
	}
	fmt.Printf("A newcomer has learnt the delay of nine tenths of its lines that answer after %v\n", run.Now)
	return nil
}
