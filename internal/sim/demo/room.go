package demo

import (
	"fmt"
	"math"
	"syscall"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// mostMergers is as many as one machine is asked to run.
const mostMergers = 100

func openFileLimit() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Max, math.MaxInt32)), err
}

// mergersFor returns how many mergers to run if a process may open so many files. It refuses a fleet that could never connect.
func (c Config) mergersFor(files int) (int, error) {
	if need := min(wire.Owners, c.Aggregators)*min(c.Collectors, c.PerProcess) + 100; need > files {
		return 0, fmt.Errorf("a process of the fleet would need about %d open files, and the limit is %d: raise it (ulimit -Hn), or use a smaller --per-process", need, files)
	}
	fewest := 0
	if c.Kill == KillMerger {
		fewest = 1
	}
	if c.filesNeeded(fewest) > files { // A fleet of this size should leave the voters alone.
		fewest = 2*c.Aggregators + 1
		for fewest <= mostMergers && (c.filesNeeded(fewest) > files || fewest%max(1, c.Sites) != 0) {
			fewest++
		}
	}
	switch {
	case c.Mergers != nil && c.filesNeeded(*c.Mergers) <= files:
		return *c.Mergers, nil
	case fewest > mostMergers:
		return 0, fmt.Errorf("even with %d mergers, each would need about %d open files, and the limit is %d: raise it (ulimit -Hn)", mostMergers, c.filesNeeded(mostMergers), files)
	case c.Mergers != nil:
		return 0, fmt.Errorf("an aggregator would need about %d open files, and the limit is %d: raise it (ulimit -Hn), or use --mergers %d", c.filesNeeded(*c.Mergers), files, fewest)
	}
	return fewest, nil
}

// filesNeeded returns about how many the busiest aggregator opens. A hash deals the committees, so it has up to a sixth more than its share.
func (c Config) filesNeeded(mergers int) int {
	sharing, _ := placement.Sharing(make([]uint64, c.Aggregators), make([]uint64, mergers))
	owners := len(sharing)
	switch c.Kill {
	case KillSite:
		owners -= (owners + c.Sites - 1) / c.Sites
	case KillMerger:
		owners--
	}
	return min(c.Collectors, wire.Owners*c.Collectors/owners*7/6) + 500
}
