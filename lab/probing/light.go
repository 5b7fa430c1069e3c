package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/probing/optical"
	"github.com/quorvet/quorvet/internal/support/must"
)

type light struct {
	Nodes   int           `default:"20" help:"OLTs, each of which is a run."`
	Ports   int           `default:"16" help:"Ports on each."`
	PerPort int           `default:"48"`
	Seed    uint64        `default:"1"`
	Length  time.Duration `default:"26h"`
	Every   time.Duration `default:"60s" help:"The time between polls."`
	InTurn  bool          `help:"Each port's polls are spread over that time."`
	Drift   float64       `default:"0.2" help:"The dB by which each port drifts, and each OLT too. Both also follow the day, by up to twice as much."`
	Step    float64       `default:"0.01" help:"What readings are rounded to."`
	Faulty  int           `default:"4" help:"So many ports of each lose light, from the 22nd hour for 2 hours."`
	Spared  int           `help:"So many of their lines do not."`
	Loss    float64       `default:"1"`
	Write   string        `type:"existingdir" placeholder:"DIR" help:"Write the first OLT's lines.csv and samples.csv, for quorvet backtest."`
}

func (l *light) story(node int) optical.Story {
	from := 22*time.Hour + l.Every*time.Duration(node)/time.Duration(l.Nodes)
	return optical.Story{
		Optics: access.Optics{Noise: 0.15, Line: 0.25, Port: l.Drift, Node: l.Drift, Step: l.Step},
		Ports:  l.Ports, PerPort: l.PerPort, Seed: l.Seed + uint64(node), Length: l.Length, Every: l.Every, InTurn: l.InTurn,
		Faulty: l.Faulty, Spared: l.Spared, Loss: l.Loss, From: from, Until: from + 2*time.Hour,
	}
}

func (l *light) Run() error {
	if l.Write != "" {
		lines, samples := must.Get(os.Create(filepath.Join(l.Write, "lines.csv"))), must.Get(os.Create(filepath.Join(l.Write, "samples.csv")))
		buffered := bufio.NewWriter(samples)
		l.story(0).Write(lines, buffered)
		return errors.Join(buffered.Flush(), lines.Close(), samples.Close())
	}
	var all optical.Outcome
	for _, o := range inParallel(l.Nodes, func(node int) optical.Outcome { return l.story(node).Run() }) {
		all.Found, all.Overhang, all.Sizes = append(all.Found, o.Found...), append(all.Overhang, o.Overhang...), append(all.Sizes, o.Sizes...)
		all.False += o.False
	}
	if len(all.Sizes) > 0 {
		fmt.Printf("%d of %d found, after %s; ends %s after the repair; said to be %s; ", len(all.Sizes), len(all.Found),
			spreadOf(all.Found, "polls"), spreadOf(all.Overhang, "polls"), spreadOf(all.Sizes, "dB"))
	}
	fmt.Printf("%d false alerts in %.0f port-days\n", all.False, float64(l.Nodes*l.Ports)*l.Length.Hours()/24)
	return nil
}
