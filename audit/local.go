package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/chaos"
	"github.com/quorvet/quorvet/audit/check"
)

// What the whole audit must have put the promises through.
const leastFaults, leastLeaderFaults = 500, 50

// place holds the flags of the commands that start clusters on this machine.
type place struct {
	Dir  string `type:"path" help:"Keep clusters, logs and records here. By default they are kept only if something fails."`
	Seed uint64 `help:"The first cluster's seed. The default is a new one."`
}

// within calls do with the folder and the seed filled in.
func (p place) within(do func(place) error) (err error) {
	if p.Seed == 0 {
		p.Seed = 1 + rand.Uint64N(1e6)
	}
	if p.Dir == "" {
		if p.Dir, err = os.MkdirTemp("", "quorvet-audit-"); err != nil {
			return err
		}
		defer func() {
			if err == nil {
				err = os.RemoveAll(p.Dir)
			}
		}()
	}
	fmt.Fprintf(os.Stderr, "seed %d, in %s\n", p.Seed, p.Dir)
	return do(p)
}

type chaosCommand struct {
	Place    place         `embed:""`
	Clusters int           `default:"12" help:"How many run side by side."`
	Duration time.Duration `default:"6m" help:"How long each is failed."`
	Acts     []string      `enum:"${acts}" placeholder:"NAME" help:"Play just these, in order, from: ${acts}."`
	Vouch    bool          `default:"true" negatable:"" help:"End every other run with a power cut from which one voter never returns."`
}

func (c chaosCommand) Run(ctx context.Context) error {
	return c.Place.within(func(p place) error {
		_, err := c.run(ctx, p)
		return err
	})
}

func (c chaosCommand) run(ctx context.Context, p place) (check.Result, error) {
	config, err := chaos.Build(p.Dir, "")
	if err != nil {
		return check.Result{}, err
	}
	config.Dir, config.Seed, config.Duration, config.Acts, config.Vouch = p.Dir, p.Seed, c.Duration, c.Acts, c.Vouch
	result, err := chaos.SideBySide(ctx, config, c.Clusters)
	return result, verdict(os.Stdout, result, 10, cmp.Or(err, ctx.Err()))
}

type mutantsCommand struct {
	Place     place `embed:""`
	Simulated bool  `help:"Hunt only those that are hunted in simulated time."`
}

func (c mutantsCommand) Run(ctx context.Context) error {
	return c.Place.within(func(p place) error {
		err := huntSimulated(ctx, p)
		if c.Simulated {
			return err
		}
		return errors.Join(err, hunt(ctx, p, slices.Concat(chaos.Mutants(false), chaos.Mutants(true))))
	})
}

// hunt fails unless the checker catches every mutant.
func hunt(ctx context.Context, p place, mutants []string) error {
	errs := make([]error, len(mutants))
	var hunts sync.WaitGroup
	for i, mutant := range mutants {
		// They are built in turn, since so many compilers at once would starve the clusters.
		config, err := chaos.Build(filepath.Join(p.Dir, mutant), mutant)
		config.Dir, config.Seed = filepath.Join(p.Dir, mutant, "run"), p.Seed
		if errs[i] = err; err == nil {
			hunts.Go(func() {
				found, err := chaos.Hunt(ctx, config, mutant)
				errs[i] = caught(mutant, found, err)
			})
		}
	}
	hunts.Wait()
	return errors.Join(errs...)
}

// caught reports the outcome of one hunt.
func caught(mutant string, found []check.Violation, err error) error {
	if err != nil || len(found) == 0 {
		return errors.Join(fmt.Errorf("the mutant %s was not caught", mutant), err)
	}
	fmt.Printf("caught    %s, by %d wrong answers such as [%s] %s\n", mutant, len(found), found[0].Rule, found[0].Detail)
	return nil
}

type allCommand struct {
	chaosCommand
	Older older `embed:""`
}

func (c allCommand) Run(ctx context.Context) error {
	return c.Place.within(func(p place) error {
		hunted := make(chan error)
		go func() { hunted <- hunt(ctx, p, chaos.Mutants(false)) }()
		result, err := c.run(ctx, p)
		if result.TotalFaults() < leastFaults || result.LeaderInFlight < leastLeaderFaults {
			err = errors.Join(err, fmt.Errorf("the audit needs %d faults, with %d on the leader between a close and its commit", leastFaults, leastLeaderFaults))
		}
		err = errors.Join(err, <-hunted)
		go func() { hunted <- hunt(ctx, p, chaos.Mutants(true)) }()
		scenarios := scenariosCommand{Older: c.Older, Duration: c.Duration}
		return errors.Join(err, scenarios.run(ctx, p), <-hunted, huntSimulated(ctx, p))
	})
}
