package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

type planCommand struct {
	Collectors  string `required:"" placeholder:"FILE|N" help:"A count, or CSV with a collector column and optional host, region and reaches."`
	Lines       string `required:"" placeholder:"FILE|N" help:"A count, or CSV with a line column and optional region, node and port."`
	Compromised share  `default:"0.1" help:"The share of collectors, or of hosts, that may be taken over in each region."`
	Hosts       int    `placeholder:"N" help:"Spread the collectors evenly over this many hosts."`
	Regions     int    `placeholder:"N" help:"With two counts, put the lines and collectors in so many simulated regions."`
	PerLine     int    `placeholder:"K" help:"Report on this size instead of the smallest safe one."`
	Relays      string `placeholder:"FILE" help:"Count each line's independent sources with these relays, as for relays set."`
	Kafka       bool   `help:"Count them with every collector reading Kafka."`
	JSON        bool   `help:"Print one JSON object."`
}

func (planCommand) Help() string {
	return `A committee is captured when half or more of its collectors lie. The safe size is the
smallest odd one that keeps the chance of any capture at or under 0.1%.

Examples:

	quorvet plan --collectors 12000 --lines 2000000 --compromised 0.1
	quorvet plan --collectors 12000 --lines 2000000 --regions 25
	quorvet plan --collectors collectors.csv --lines lines.csv --per-line 15 --json`
}

// fleetPlan is the chosen size, among the others.
type fleetPlan struct {
	Lines       int   `json:"lines"`
	Collectors  int   `json:"collectors"`
	Hosts       int   `json:"hosts"`
	Compromised share `json:"compromised"`
	placement.Sizing
	Safe  bool               `json:"safe"`
	Sizes []placement.Sizing `json:"sizes"`
	placement.Exposure
	// Pollers is how many collectors test the lines of the median node, and MostPollers of any. They are of one deal.
	Pollers     int `json:"pollers_per_node,omitempty"`
	MostPollers int `json:"most_pollers_per_node,omitempty"`
	sourcePlan
}

func (c planCommand) Run() error {
	fleet, lists, err := c.fleet()
	if err != nil {
		return err
	}
	compromised := float64(c.Compromised)
	chosen, refusal := fleet.Choose(c.PerLine, compromised)
	if refusal != nil && (c.JSON || c.PerLine != 0) {
		return refusal
	}
	plan := fleetPlan{
		Lines: fleet.Lines(), Collectors: fleet.Collectors(), Hosts: fleet.Hosts(), Compromised: c.Compromised,
		Sizing: chosen, Safe: chosen.Capture <= placement.SafeCapture,
	}
	for k := 1; k <= min(placement.MaxPerLine, cmp.Or(chosen.PerLine, placement.MaxPerLine)+8); k++ {
		if size, err := fleet.Size(k, compromised); err == nil && (k == chosen.PerLine || (k%2 == 1 && k >= placement.MinPerLine)) {
			plan.Sizes = append(plan.Sizes, size)
		}
	}
	if refusal == nil {
		if err := plan.examine(fleet, lists); err != nil {
			return err
		}
		if plan.sourcePlan, err = c.sources(&plan, lists); err != nil {
			return err
		}
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(plan)
	}
	return errors.Join(plan.print(os.Stdout), refusal)
}

// fleet returns what is planned for. It has no lists if the lines are only a count, since those have no nodes.
func (c planCommand) fleet() (placement.Fleet, *folder.Options, error) {
	if c.Regions != 0 || !countPattern.MatchString(c.Lines) {
		inventory, collectors, err := loadLists(c.Lines, c.Collectors, c.Regions)
		if err == nil {
			err = c.setHosts(collectors)
		}
		if err != nil {
			return placement.Fleet{}, nil, err
		}
		return placement.FleetOf(collectors, inventory), &folder.Options{Inventory: inventory, Collectors: collectors}, placement.CheckRegions(collectors, inventory)
	}
	lines, err := parseCount(c.Lines, "lines", topology.MaxLines)
	if err != nil {
		return placement.Fleet{}, nil, err
	}
	collectors, err := loadCollectors(c.Collectors)
	if err == nil {
		err = c.setHosts(collectors)
	}
	fleet := placement.FleetFor(collectors, lines)
	if err == nil && fleet.Regional() {
		err = errors.New("the collectors have regions, so --lines must be a file that gives the lines theirs")
	}
	return fleet, nil, err
}

// setHosts applies --hosts.
func (c planCommand) setHosts(collectors []placement.Collector) error {
	switch {
	case c.Hosts == 0:
		return nil
	case c.Hosts < 0 || c.Hosts > len(collectors):
		return fmt.Errorf("--hosts must be from 1 to the number of collectors, %d", len(collectors))
	case placement.FleetFor(collectors, 1).Regional():
		return errors.New("--hosts cannot be used with regions: give each collector a host in the file")
	}
	for id := range collectors {
		collectors[id].Host = strconv.Itoa(id % c.Hosts)
	}
	return nil
}

// examine adds what the chosen size means for whole regions and nodes.
func (p *fleetPlan) examine(fleet placement.Fleet, lists *folder.Options) (err error) {
	if p.Exposure, err = fleet.Exposure(p.PerLine, float64(p.Compromised)); err != nil || lists == nil {
		return err
	}
	rule, err := fdr.DefaultParams(p.Lines, p.PerLine, placement.DefaultAlpha)
	if err != nil {
		return err
	}
	epoch, err := placement.NewEpoch(lists.Inventory, lists.Collectors, rule, placement.Key{})
	if err == nil {
		p.Pollers, p.MostPollers = epoch.Pollers()
	}
	return err
}

func (p fleetPlan) print(out io.Writer) error {
	fmt.Fprintf(out, "%d lines, %d collectors on %d hosts, %s compromised\n\n", p.Lines, p.Collectors, p.Hosts, percentOf(float64(p.Compromised)))
	columns := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(columns, "per line\tcommittees\tchance of capture\tlines hidden\tlines a collector\tspares\t")
	for _, size := range p.Sizes {
		fmt.Fprintf(columns, "%d\t%d\t%s\t%s\t%d\t%d\t", size.PerLine, size.Committees, percentOf(size.Capture), percentOf(size.Hidden), size.Load, size.Spares)
		if size.PerLine == p.PerLine {
			fmt.Fprint(columns, "  <-")
		}
		fmt.Fprintln(columns)
	}
	if err := columns.Flush(); err != nil || p.PerLine == 0 {
		return err
	}
	fmt.Fprintln(out)
	if p.Pollers > 0 {
		fmt.Fprintf(out, "A node has %d pollers, and at most %d, unless a relay or Kafka feeds its collectors.\n", p.Pollers, p.MostPollers)
	}
	fmt.Fprintln(out, p.describeSources())
	fmt.Fprintln(out, describeSizing(p.Sizing, p.Compromised))
	if !slices.ContainsFunc(p.Regions, func(r placement.RegionPlan) bool { return r.Region != "" }) {
		return nil
	}
	fmt.Fprintf(out, "%s\n\n", describeExposure(p.Exposure))
	return printRegions(out, p.Regions, p.PerLine)
}

func printRegions(out io.Writer, regions []placement.RegionPlan, perLine int) error {
	name := func(region string) string { return display.Plain(cmp.Or(region, "(none)")) }
	columns := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "region\tlines\tcollectors\tcommittees\tlines a collector\tmost seats from one region\tcapture if it lies\tblind if it is lost")
	for _, r := range slices.SortedStableFunc(slices.Values(regions), func(a, b placement.RegionPlan) int { return b.Lines - a.Lines }) {
		var blind []string
		for _, region := range slices.Sorted(maps.Keys(r.BlindIfLost)) {
			blind = append(blind, fmt.Sprintf("%d in %s", r.BlindIfLost[region], name(region)))
		}
		fmt.Fprintf(columns, "%s\t%d\t%d\t%d\t%d\t%d of %d\t%s\t%s\n", name(r.Region), r.Lines, r.Collectors, r.Committees, r.Load,
			r.Spread, perLine, percentOf(r.CaptureIfLying), cmp.Or(strings.Join(blind, ", "), "none"))
	}
	return columns.Flush()
}

func describeExposure(x placement.Exposure) string {
	vital := 0
	for _, r := range x.Regions {
		if len(r.BlindIfLost) > 0 {
			vital++
		}
	}
	return fmt.Sprintf("That is for the same share of each region. Even odds of a capture take %d liars at random, and %d if the attacker picks the regions.\n"+
		"Regions whose collectors' loss would leave lines blind: %d of %d.", x.AtRandom, x.ByChoice, vital, len(x.Regions))
}

func describeSizing(size placement.Sizing, compromised share) string {
	return fmt.Sprintf("Committees: %d of %d collectors, with up to %d lines each. Spare collectors: %d.\n%s\nWith %s compromised, the chance that any committee is captured is %s.",
		size.Committees, size.PerLine, size.Load, size.Spares, probe.Describe(size.PerLine), percentOf(float64(compromised)), percentOf(size.Capture))
}

func percentOf(fraction float64) string { return fmt.Sprintf("%.3g%%", 100*fraction) }
