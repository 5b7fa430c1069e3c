package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/quorvet/quorvet/internal/model/placement"
)

type planCommand struct {
	Collectors  string `required:"" placeholder:"FILE|N" help:"A count, or CSV with a collector column and an optional host."`
	Lines       string `required:"" placeholder:"FILE|N" help:"A count, or CSV with a line column."`
	Compromised share  `default:"0.1" help:"The share of collectors, or of hosts, that may be taken over."`
	Hosts       int    `placeholder:"N" help:"Spread the collectors evenly over this many hosts."`
	PerLine     int    `placeholder:"K" help:"Report on this size instead of the smallest safe one."`
	JSON        bool   `help:"Print one JSON object."`
}

func (planCommand) Help() string {
	return `A committee is captured when half or more of its collectors lie. The safe size is the
smallest odd one that keeps the chance of any capture at or under 0.1%.

Examples:

	quorvet plan --collectors 12000 --lines 2000000 --compromised 0.1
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
}

func (c planCommand) Run() error {
	fleet, err := c.fleet()
	if err != nil {
		return err
	}
	compromised := float64(c.Compromised)
	chosen, refusal := fleet.Choose(c.PerLine, compromised)
	if refusal != nil && (c.JSON || c.PerLine != 0) {
		return refusal
	}
	plan := fleetPlan{
		Lines: fleet.Lines, Collectors: fleet.Collectors(), Hosts: len(fleet.Hosts), Compromised: c.Compromised,
		Sizing: chosen, Safe: chosen.Capture <= placement.SafeCapture,
	}
	for k := 1; k <= min(placement.MaxPerLine, cmp.Or(chosen.PerLine, placement.MaxPerLine)+8); k++ {
		if size, err := fleet.Size(k, compromised); err == nil && (k == chosen.PerLine || (k%2 == 1 && k >= placement.MinPerLine)) {
			plan.Sizes = append(plan.Sizes, size)
		}
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(plan)
	}
	return errors.Join(plan.print(os.Stdout), refusal)
}

func (c planCommand) fleet() (placement.Fleet, error) {
	lines, err := countOrFile(c.Lines, "lines", placement.MaxLines, func(count int) int { return count }, placement.LineColumns, countLines)
	if err != nil {
		return placement.Fleet{}, err
	}
	collectors, err := loadCollectors(c.Collectors)
	switch {
	case err != nil:
		return placement.Fleet{}, err
	case c.Hosts == 0:
		return placement.FleetOf(collectors, lines), nil
	case c.Hosts < 0 || c.Hosts > len(collectors):
		return placement.Fleet{}, fmt.Errorf("--hosts must be from 1 to the number of collectors, %d", len(collectors))
	}
	return placement.EvenFleet(len(collectors), c.Hosts, lines), nil
}

func countLines(r io.Reader) (int, error) {
	inventory, err := placement.ReadInventory(r, nil)
	if err != nil {
		return 0, err
	}
	return inventory.Count(), nil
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
	if p.PerLine != 0 {
		fmt.Fprintf(columns, "\n%s\n", describeSizing(p.Sizing, p.Compromised))
	}
	return columns.Flush()
}

func describeSizing(size placement.Sizing, compromised share) string {
	return fmt.Sprintf("Committees: %d of %d collectors, with up to %d lines each. Spare collectors: %d.\nWith %s compromised, the chance that any committee is captured is %s.",
		size.Committees, size.PerLine, size.Load, size.Spares, percentOf(float64(compromised)), percentOf(size.Capture))
}

func percentOf(fraction float64) string { return fmt.Sprintf("%.3g%%", 100*fraction) }
