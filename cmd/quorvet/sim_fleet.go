package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/quorvet/quorvet/internal/sim/fleet"
	"github.com/quorvet/quorvet/internal/sim/scenario"
)

type fleetCommand struct {
	Dir   string     `arg:"" type:"existingdir" help:"The folder made by init with --lines N, or a copy of it."`
	Part  string     `xor:"which" placeholder:"I/N" help:"Host part I of N, counted from 0. A part is whole hosts, with few of any one committee (default: all collectors)."`
	Range fleet.Span `xor:"which" placeholder:"FIRST:END" help:"Host these collectors, counted host by host."`

	ByCommittee bool `help:"Count the collectors committee by committee instead. That takes far less memory, but a process that stalls silences whole committees."`

	Fleet    fleetFlags        `embed:""`
	Scenario scenario.Scenario `embed:"" group:"Scenario"`
}

func (fleetCommand) Help() string {
	return `Prints one line once every collector is connected, and runs until it is stopped.
Give every fleet and the scorer the same scenario flags.

Examples:
  quorvet fleet cluster --seed 7 --attack flood
  quorvet fleet cluster --part 3/100 --per-process 1 --seed 7
  quorvet fleet cluster --part 3/250 --real --seed 7`
}

func (c *fleetCommand) Run(ctx context.Context, logger *slog.Logger) error {
	config := fleet.Config{Dir: c.Dir, Scenario: c.Scenario, Span: c.Range, ByCommittee: c.ByCommittee, ReconnectEvery: c.Fleet.ReconnectEvery, Live: c.Fleet.Live, LogDir: c.Fleet.LogSent}
	config.Real, config.Polls = c.Fleet.Real, c.Fleet.Polls
	if err := config.CheckReal(); err != nil {
		return err
	}
	if config.Span.Len() == 0 {
		stage, err := c.Scenario.Load(c.Dir, true)
		if err != nil {
			return err
		}
		for line := range uint32(stage.Epoch.Inventory.Len()) {
			if _, err := scenario.LineID(stage.Epoch.Inventory.Name(line)); err != nil {
				return err
			}
		}
		if config.Span, err = fleet.ParsePart(c.Part, stage.Epoch); err != nil {
			return err
		}
	}
	ready := func() { fmt.Printf("ready: collectors %v are connected\n", config.Span) }
	if config.Span.Len() <= min(c.Fleet.PerProcess, fleet.MaxPerProcess) {
		if c.Scenario.Source == scenario.Metrics && os.Getenv("GOGC") == "" {
			debug.SetGCPercent(10) // Baselines fill the heap, and have few pointers to follow.
		}
		return fleet.Run(ctx, config, logger, ready)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return fleet.Supervise(ctx, binary, config, c.Fleet.PerProcess, ready)
}
