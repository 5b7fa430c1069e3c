package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/chaos"
	"github.com/quorvet/quorvet/audit/check"
)

// older is the flag of the commands that can play an upgrade.
type older struct {
	From string `type:"existingdir" placeholder:"TREE" help:"The source of an earlier release, to upgrade from. By default the upgrade is from this source to itself."`
}

type scenariosCommand struct {
	Place    place         `embed:""`
	Older    older         `embed:""`
	Duration time.Duration `default:"6m" help:"How long each is played, at least."`
	Names    []string      `arg:"" optional:"" enum:"${scenarios}" help:"Play just these, from: ${scenarios}."`
}

func (c scenariosCommand) Run(ctx context.Context) error {
	return c.Place.within(func(p place) error { return c.run(ctx, p) })
}

// run plays each scenario on a cluster of its own, side by side.
func (c scenariosCommand) run(ctx context.Context, p place) error {
	config, err := chaos.Build(p.Dir, "")
	if err != nil {
		return err
	}
	config.Duration, config.Older = c.Duration, &chaos.Config{Quorvet: config.Quorvet, Recorder: config.Recorder}
	if c.Older.From != "" {
		if config.Older, err = chaos.BuildOlder(filepath.Join(p.Dir, "older"), c.Older.From); err != nil {
			return err
		}
	}
	names := c.Names
	if len(names) == 0 {
		names = chaos.Scenarios()
	}
	results, errs := make([]check.Result, len(names)), make([]error, len(names))
	var runs sync.WaitGroup
	for i, name := range names {
		one := config
		// The seeds lie beyond those of the ordinary clusters.
		one.Scenario, one.Seed, one.Dir = name, p.Seed+1000+uint64(slices.Index(chaos.Scenarios(), name)), filepath.Join(p.Dir, name)
		runs.Go(func() { results[i], errs[i] = chaos.Run(ctx, one) })
	}
	runs.Wait()
	for i, name := range names {
		if errs[i] == nil {
			fmt.Printf("\nscenario  %s\n", name)
			errs[i] = verdict(os.Stdout, results[i], 5, ctx.Err())
		}
		if errs[i] != nil {
			errs[i] = fmt.Errorf("%s: %w", name, errs[i])
		}
	}
	return errors.Join(errs...)
}
