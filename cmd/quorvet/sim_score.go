package main

import (
	"context"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/watch"
)

type scoreCommand struct {
	Dir         string   `arg:"" type:"existingdir" help:"The folder made by init with --lines N, or a copy of it."`
	Aggregators []string `placeholder:"HOST:PORT" help:"Read from these addresses (default: those in the folder)."`
	From        int64    `placeholder:"WINDOW" help:"First window to score (default: the one after next). Latency means nothing for a past one."`

	Scoring  scoringFlags      `embed:""`
	Scenario scenario.Scenario `embed:"" group:"Scenario"`
}

func (scoreCommand) Help() string {
	return `Start it once the fleets are ready, with the same scenario flags. Latency is
measured by the cluster's time, so this machine's clock need not be right.

Example:
  quorvet score cluster --seed 7 --attack flood --readers 40 --windows 200 --json`
}

func (c *scoreCommand) Run(ctx context.Context) error {
	stage, err := c.Scenario.Load(c.Dir, true)
	if err != nil {
		return err
	}
	access, err := cluster.Access(c.Dir, principal.Reader)
	if err != nil {
		return err
	}
	if len(c.Aggregators) > 0 {
		access.Addresses = c.Aggregators
	}
	watcher, err := watch.New(ctx, watch.Config{
		Client: access, Schedule: stage.Schedule, Stage: stage, Readers: c.Scoring.Readers, RecordReaders: c.Scoring.RecordReaders, Form: c.Scoring.Form,
		From: c.From, Windows: c.Scoring.Windows, OnWindow: c.Scoring.table(),
	})
	if err != nil {
		return err
	}
	defer watcher.Close()
	if err := watcher.Follow(ctx); err != nil {
		return err
	}
	watcher.Compare(ctx)
	result := watcher.Result()
	return c.Scoring.conclude(result, result.Conflicts)
}
