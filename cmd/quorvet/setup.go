package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/table"
)

type initCommand struct {
	Dir         string        `arg:"" help:"A new or empty folder. Keep it private: it can enrol any node."`
	Lines       string        `required:"" placeholder:"FILE|N" help:"CSV with a line column and optional region, node, port, address and ping_limit; or a count of synthetic lines."`
	Collectors  string        `required:"" placeholder:"FILE|N" help:"CSV with a collector column and optional host, region and reaches; or a count."`
	Regions     int           `placeholder:"N" help:"With two counts, put the lines and collectors in so many simulated regions."`
	Aggregators []string      `required:"" placeholder:"HOST:PORT[@SITE]" help:"Where each aggregator is dialled, and its site: the data centre, or whatever else can fail as one."`
	Voters      *int          `placeholder:"N" help:"How many aggregators vote: the first ones, spread over the sites. By default, up to five."`
	Mergers     []string      `placeholder:"HOST:PORT[@SITE]" help:"Further aggregators that only take and merge reports, for a fleet that is too large for the voters."`
	Window      time.Duration `default:"10s" help:"The length of a window."`
	Lag         time.Duration `default:"0s" help:"How long after a window's end its samples may still arrive."`
	PerLine     int           `placeholder:"K" help:"Collectors that test each line. By default, the smallest safe number."`
	Compromised share         `default:"0.1" help:"The share of collectors, or of hosts, that may be taken over."`
	Alpha       share         `default:"0.05" help:"The bound on the false discovery rate."`

	NoCollectorKeys bool `help:"Make no folders for collectors, now or later. Each makes its own key, and joins with a token."`
}

func (initCommand) Help() string {
	return `Each node's folder, DIR/aggregators/I or DIR/collectors/NAME, is all that its machine needs.

Examples:

	quorvet init fleet --lines lines.csv --collectors collectors.csv --aggregators a:7400,b:7400,c:7400
	quorvet init trial --lines 1000 --collectors 21 --aggregators 127.0.0.1:7400 --window 1s`
}

func (c initCommand) Run() error {
	if c.Window == 0 || c.Alpha == 0 || c.Compromised == 0 || c.Voters != nil && *c.Voters == 0 {
		return fmt.Errorf("--voters, --window, --alpha and --compromised must be above 0")
	}
	options := folder.Options{
		Aggregators: c.Aggregators, Mergers: c.Mergers, Voters: *cmp.Or(c.Voters, new(0)), Window: c.Window, Lag: c.Lag,
		PerLine: c.PerLine, Alpha: float64(c.Alpha), Compromised: float64(c.Compromised), NoCollectorKeys: c.NoCollectorKeys,
	}
	layout, err := folder.NewLayout(options.Aggregators, options.Voters, options.Mergers...)
	if err != nil {
		return err
	}
	if options.Inventory, options.Collectors, err = loadLists(c.Lines, c.Collectors, c.Regions); err != nil {
		return err
	}
	size, err := options.Sizing()
	if err != nil {
		return fmt.Errorf("%w (`quorvet plan` compares sizes, and --per-line accepts the risk of one)", err)
	}
	if err := folder.Init(c.Dir, options); err != nil {
		return err
	}
	fmt.Printf("Created %s: %s, %s, %s, %v windows.\n", c.Dir, display.Count(options.Inventory.Count(), "line"),
		display.Count(len(options.Collectors), "collector"), display.Count(len(layout), "aggregator"), c.Window)
	fmt.Println(describeLayout(layout))
	fmt.Println(describeColumns(options))
	fmt.Println(describeSizing(size, c.Compromised))
	if fleet := placement.FleetOf(options.Collectors, options.Inventory); fleet.Regional() {
		exposure, err := fleet.Exposure(size.PerLine, options.Compromised)
		if err != nil {
			return err
		}
		fmt.Println(describeExposure(exposure))
	}
	fmt.Printf("Start each node from its folder:\n  quorvet aggregator %s\n  %s\n",
		folder.AggregatorDir(c.Dir, 0), howToStart(c.Dir, options.Collectors[0].Name, !c.NoCollectorKeys))
	if size.Capture > placement.SafeCapture {
		fmt.Fprintf(os.Stderr, "warning: --per-line %d is not safe for this fleet; see `quorvet plan`\n", c.PerLine)
	}
	if layout.Voters() < 3 {
		fmt.Fprintln(os.Stderr, "warning: with fewer than 3 aggregators that vote, losing one stops the cluster")
	}
	if extra := len(c.Aggregators) - layout.Voters(); extra > 0 {
		fmt.Fprintf(os.Stderr, "warning: %s will keep the whole log and have no vote: raise --voters, or use --mergers\n", display.Count(extra, "aggregator"))
	}
	warnOfWeakness(layout)
	return nil
}

// howToStart returns the command that starts a new collector, given the operator's folder.
func howToStart(dir, collector string, hasFolder bool) string {
	if hasFolder {
		return "quorvet collector " + folder.CollectorDir(dir, collector)
	}
	return fmt.Sprintf(`quorvet collector %s --join "$(quorvet admin join-token %[1]s %s)"`, collector, dir)
}

// describeLayout says who votes, and what the cluster survives.
func describeLayout(layout folder.Layout) string {
	text := fmt.Sprintf("The cluster has %d aggregators, of which %d vote. It survives the loss of %d", len(layout), layout.Voters(), (layout.Voters()-1)/2)
	if layout.Voters() == 1 {
		text = fmt.Sprintf("The cluster has %s, and one voter. It stops while that is down", display.Count(len(layout), "aggregator"))
	} else if _, grave := layout.Weakness(); !grave && len(layout.Sites()) > 0 {
		text += ", or of any one site"
	}
	if mergers := len(layout.Mergers()); mergers > 0 {
		text += fmt.Sprintf(". Mergers, which need no backup and restart freely: %d", mergers)
	}
	return text + "."
}

func warnOfWeakness(layout folder.Layout) {
	if weakness, _ := layout.Weakness(); weakness != "" {
		fmt.Fprintln(os.Stderr, "warning:", weakness)
	}
}

// describeColumns says what the optional columns gave.
func describeColumns(o folder.Options) string {
	var levels []string
	for _, level := range []topology.Level{topology.Region, topology.Node, topology.Port} {
		for id := range uint32(o.Inventory.Len()) {
			if _, named := o.Inventory.Group(id, level); named {
				levels = append(levels, level.String())
				break
			}
		}
	}
	grouping := "The lines have no region, node or port, so incidents will name no place."
	if len(levels) > 0 {
		grouping = "Incidents are grouped by " + strings.Join(levels, ", ") + "."
	}
	if !slices.ContainsFunc(o.Collectors, func(c placement.Collector) bool { return c.Host != "" }) {
		return grouping + " No collector has a host, so each counts as a machine of its own."
	}
	return fmt.Sprintf("%s Hosts of collectors: %d.", grouping, placement.FleetOf(o.Collectors, o.Inventory).Hosts())
}

// share is a fraction, typed as 0.1 or as 10%.
type share float64

func (s *share) UnmarshalText(text []byte) error {
	value, err := parseNumber(string(text))
	if err != nil || !(value >= 0 && value < 1) {
		return fmt.Errorf("%q is not a share under 1, such as 0.1 or 10%%", text)
	}
	*s = share(value)
	return nil
}

// loadLists reads or makes up the lines and the collectors.
func loadLists(lines, collectors string, regions int) (*topology.Inventory, []placement.Collector, error) {
	if regions != 0 && (!countPattern.MatchString(lines) || !countPattern.MatchString(collectors)) {
		return nil, nil, errors.New("--regions needs counts for --lines and --collectors; files give regions in their columns")
	}
	inventory, err := loadInventory(lines)
	if err != nil {
		return nil, nil, err
	}
	fleet, err := loadCollectors(collectors)
	if err != nil {
		return nil, nil, err
	}
	if regions != 0 {
		return placement.SyntheticRegions(inventory.Count(), len(fleet), regions)
	}
	if unknown := placement.UnknownRegions(fleet, inventory); len(unknown) > 0 {
		fmt.Fprintf(os.Stderr, "warning: collectors name regions that have no lines: %q; spell regions as the lines do, and separate those under reaches by semicolons\n", unknown[:min(len(unknown), 5)])
	}
	return inventory, fleet, nil
}

func loadInventory(source string) (*topology.Inventory, error) {
	return countOrFile(source, "lines", topology.MaxLines, topology.SyntheticInventory, topology.LineColumns,
		func(r io.Reader) (*topology.Inventory, error) { return topology.ReadInventory(r, nil) })
}

func loadCollectors(source string) ([]placement.Collector, error) {
	return countOrFile(source, "collectors", placement.MaxCollectors, placement.SyntheticCollectors, placement.CollectorColumns, placement.ReadCollectors)
}

var countPattern = regexp.MustCompile(`^-?\d[\d,_]*$`)

func parseCount(source, noun string, limit int) (int, error) {
	count, err := strconv.Atoi(strings.NewReplacer(",", "", "_", "").Replace(source))
	if err != nil || count < 1 || count > limit {
		return 0, fmt.Errorf("--%s must be a file, or a count from 1 to %d", noun, limit)
	}
	return count, nil
}

// countOrFile makes a list from a count, or reads it from the file of that name.
func countOrFile[T any](source, noun string, limit int, synthesise func(int) T, columns []table.Column, read func(io.Reader) (T, error)) (list T, err error) {
	if countPattern.MatchString(source) {
		count, err := parseCount(source, noun, limit)
		if err != nil {
			return list, err
		}
		return synthesise(count), nil
	}
	file, err := os.Open(source)
	if err != nil {
		return list, err
	}
	defer file.Close()
	if list, err = read(warnOfUnused(os.Stderr, source, file, columns)); err != nil {
		err = fmt.Errorf("%s: %w", source, err)
	}
	return list, err
}
