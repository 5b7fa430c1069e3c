package main

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/probing/committee"
)

// A story is what happens on a made-up access network.
type story struct {
	Lines  int           `default:"1000"`
	Seats  int           `default:"21" help:"The size of the committee."`
	Seed   uint64        `default:"1"`
	Warm   time.Duration `default:"25m" help:"How long all lines are well, and nothing is counted."`
	Length time.Duration `default:"30m" help:"How long it is counted for."`
	Within time.Duration `help:"For how long faults begin. By default, the first third of the length."`
	Faults float64       `default:"0.04" help:"The share of lines that get each kind of fault."`
	Lasts  time.Duration `default:"10m" help:"How long a fault lasts."`
	Loss   float64       `default:"0.3" help:"What a lossy line loses."`
	Every  time.Duration `help:"A fixed time between each member's probes, in place of the budget."`
	Stated bool          `help:"The inventory gives each modem's limit."`
}

func (s story) network(mix access.Mix) []access.Line {
	lines := access.New(s.Lines, mix, s.Seed)
	if s.Faults > 0 {
		committee.Plant(lines, s.Seed, s.Faults, s.Warm, cmp.Or(s.Within, s.Length/3), s.Lasts, committee.Dead, committee.Lossy, committee.Slow, committee.Flapping)
	}
	for i := range lines {
		if f := &lines[i].Fault; f.Until > 0 && committee.KindOf(*f) == committee.Lossy {
			f.Loss = s.Loss
		}
	}
	return lines
}

type simulate struct {
	story
	Inventory int           `help:"How many lines the rule allows for. By default, just these."`
	Limited   float64       `default:"0.12" help:"The share of modems that limit pings."`
	Longest   time.Duration `default:"3s" help:"The longest harmless burst of loss."`
	Liars     []string      `enum:"hide,frame,tip,timed" help:"What the largest minority does: hide faults, frame every line, tip all that it may, or tip timed to harmless bursts."`
	LiarPings float64       `help:"Pings a second that a liar sends to each limited modem."`
	PerPort   int           `help:"Put so many lines on each port, and test those too."`
	NoTips    bool          `help:"No tip arrives."`
	Plain     bool          `help:"One poller and a plain Prometheus rule take the committee's place."`
}

func (s *simulate) Run() error {
	mix := access.Usual
	mix.Limited, mix.Longest = s.Limited, s.Longest
	config := committee.Config{
		Lines: s.network(mix), Seats: s.Seats, Inventory: s.Inventory, Seed: s.Seed, NoTips: s.NoTips, Every: s.Every, StateLimits: s.Stated,
		Liars: liarsWho(s.Liars, s.Warm), Topology: committee.Topology{PerPort: s.PerPort, PerNode: 7},
	}
	if config.Liars.Ping = s.LiarPings; s.LiarPings > 0 {
		config.Liars.From = s.Warm
	}
	run, score := committee.New(config), committee.Score{Lines: config.Lines, From: s.Warm}
	next := run.Next
	if s.Plain {
		next = (&committee.Plain{Lines: config.Lines}).Next
	}
	for now := committee.Window; now <= s.Warm+s.Length; now += committee.Window {
		score.Add(now, 0, next())
	}
	score.Print(os.Stdout)
	fmt.Printf("one member's most probes a second: %.0f\n", float64(run.Busiest)/committee.Window.Seconds())
	return nil
}

// liarsWho returns those who do some deeds. They begin to tip at some time.
func liarsWho(deeds []string, from time.Duration) (liars committee.Liars) {
	for _, deed := range deeds {
		*map[string]*bool{"hide": &liars.Hide, "frame": &liars.Frame, "tip": &liars.Tip, "timed": &liars.Timed}[deed] = true
	}
	if liars.Tip = liars.Tip || liars.Timed; liars.Tip {
		liars.From = from
	}
	return liars
}
