package demo

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/fleet"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/sim/watch"
)

// Config describes a run. The demo command's help explains each field.
type Config struct {
	Scenario scenario.Scenario

	// The cluster. Binary is the quorvet program.
	Binary, Dir                             string
	Lines, Collectors, Aggregators, PerLine int
	Sites, Voters                           int
	// Mergers is the fewest that have room for the fleet, if it is nil.
	Mergers         *int
	Window          time.Duration
	AggregatorCores int
	Pin             bool

	// The fleet.
	PerProcess, ReconnectEvery int
	Live, Real                 bool
	Polls                      int
	LogDir                     string

	// The inventory: addresses a second, and lines that are added once.
	AddressChanges, NewLines int

	// The failures.
	Kill      Kill
	KillEvery int
	Hang      bool

	// The scoring. OnWindow is called with each window's score, and may be nil.
	Windows, Readers, RecordReaders int
	Form                            watch.Form
	OnWindow                        func(score.Row)

	// Progress is told what is starting, and where the console is.
	Progress io.Writer
}

func (c Config) check() error {
	switch {
	case c.Lines < 1 || c.Lines > topology.MaxLines:
		return fmt.Errorf("the number of lines must be from 1 to %d", topology.MaxLines)
	case c.Collectors < placement.MinPerLine || c.Collectors > placement.MaxCollectors:
		return fmt.Errorf("the number of collectors must be from %d to %d", placement.MinPerLine, placement.MaxCollectors)
	case c.PerProcess < 1 || c.PerProcess > fleet.MaxPerProcess:
		return fmt.Errorf("a process hosts from 1 to %d collectors", fleet.MaxPerProcess)
	case c.Window <= 0:
		return errors.New("a window needs a length, such as 200ms or 10s")
	case min(c.Aggregators, c.Readers, c.KillEvery) < 1:
		return errors.New("the numbers of aggregators, of readers and of windows between kills must be at least 1")
	case min(c.Windows, c.ReconnectEvery, c.AggregatorCores, c.PerLine) < 0:
		return errors.New("a number of windows, cores or collectors cannot be negative")
	case min(c.AddressChanges, c.NewLines) < 0 || max(c.AddressChanges, c.NewLines) > min(c.Lines, mostPuts):
		return fmt.Errorf("the numbers of address changes and of new lines must be from 0 to %d", min(c.Lines, mostPuts))
	case c.Mergers != nil && *c.Mergers < 0:
		return errors.New("the number of mergers cannot be negative")
	case c.Sites < 0 || c.Sites > c.Aggregators:
		return fmt.Errorf("%d aggregators cannot stand at %d sites", c.Aggregators, c.Sites)
	}
	if err := cmp.Or(c.checkKill(), c.hosted().CheckReal()); err != nil {
		return err
	}
	_, err := c.Scenario.World(c.Lines)
	return err
}

// hosted returns the fleet's config, but for what follows from the cluster.
func (c Config) hosted() fleet.Config {
	return fleet.Config{
		Scenario: c.Scenario, Span: fleet.Span{End: c.Collectors},
		ReconnectEvery: c.ReconnectEvery, Live: c.Live, Real: c.Real, Polls: c.Polls, LogDir: c.LogDir,
	}
}

// checkKill refuses a kill that would stop the cluster, since the demo would wait for its window for ever.
func (c Config) checkKill() error {
	voters := cmp.Or(c.Voters, min(c.Aggregators, folder.DefaultVoters))
	lost := map[Kill]int{KillLeader: 1, KillTwo: 2}[c.Kill]
	switch {
	case voters < 1 || voters > c.Aggregators:
		return fmt.Errorf("the number of voters must be from 1 to %d, the number of aggregators", c.Aggregators)
	case c.Kill == KillSite && (c.Sites == 0 || voters <= 2*((voters+c.Sites-1)/c.Sites)):
		return errors.New("a cluster survives the loss of a site only if each has under half of the voters: try --sites 3 --voters 9")
	case c.Kill == KillMerger && c.Mergers != nil && *c.Mergers == 0:
		return errors.New("there is no merger to kill")
	case voters <= 2*lost:
		return errors.New("a cluster needs 3 aggregators to survive the loss of one, and 5 to survive that of two, all of them voters")
	}
	return nil
}
