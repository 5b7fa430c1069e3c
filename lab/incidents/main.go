// Command incidents measures incident tracking over a simulated day, and the
// naming of suspects, with the cluster's own code on simulated reports.
//
//	go run ./lab/incidents            # everything, at full size
//	go run ./lab/incidents day --rho 1 --windows 1000
package main

import (
	"os"

	"github.com/alecthomas/kong"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/sim/liar"
)

type options struct {
	Seed       uint64  `default:"1"`
	Lines      int     `default:"2000000"`
	Collectors int     `default:"12000"`
	PerLine    int     `default:"21"`
	Liars      float64 `default:"0.1"`
	Rival      rival   `default:"shipped" enum:"shipped,unsaid,count,median" help:"Who names the suspects. All but the first lost."`
}

type commands struct {
	options
	All      allCommand      `cmd:"" default:"withargs" help:"Run day and suspects."`
	Day      dayCommand      `cmd:"" help:"Count true and false incidents over a day, for each policy."`
	Carrier  carrierCommand  `cmd:"" help:"Count pages and tickets over a day of probes, through the collector's test, with modems off and lossy lines."`
	Race     raceCommand     `cmd:"" help:"Count missed, unending and repeated pages in hours of outages that lie within each other, for each design."`
	Night    nightCommand    `cmd:"" help:"Count the pages of a night in which more modems are off in some places than in others."`
	Suspects suspectsCommand `cmd:"" help:"Count the liars and the honest collectors that are named."`
	Seldom   seldomCommand   `cmd:"" help:"Count those named when each collector polls all its lines seldom, at its own time."`
	Live     liveCommand     `cmd:"" help:"Time incidents, and count suspects, on a real local cluster."`
}

type allCommand struct {
	Day      dayCommand      `embed:""`
	Suspects suspectsCommand `embed:""`
}

func (c *allCommand) Run(f *fleet) error {
	if err := c.Day.Run(f); err != nil {
		return err
	}
	return c.Suspects.Run(f)
}

// fleet is the network and its collectors.
type fleet struct {
	options
	epoch       *placement.Epoch
	rule        *fdr.Rule
	liars       liar.Set
	committeeOf []int32 // by line
}

func newFleet(o options) (*fleet, error) {
	epoch, err := placement.Synthetic(o.Lines, o.Collectors, o.PerLine, placement.Key{})
	if err != nil {
		return nil, err
	}
	rule, err := fdr.NewRule(epoch.Rule)
	committeeOf := make([]int32, o.Lines)
	for n, committee := range epoch.Committees {
		for _, line := range committee.Lines {
			committeeOf[line] = int32(n)
		}
	}
	return &fleet{o, epoch, rule, liar.Random(o.Seed, o.Collectors, o.Liars), committeeOf}, err
}

func main() {
	var c commands
	parsed := kong.Parse(&c, kong.Writers(os.Stdout, os.Stderr))
	f, err := newFleet(c.options)
	parsed.FatalIfErrorf(err)
	parsed.FatalIfErrorf(parsed.Run(f))
}
