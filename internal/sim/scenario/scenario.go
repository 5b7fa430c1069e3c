// Package scenario holds the choices that a simulated fleet and its scorer must
// agree on. Given the same ones and the same cluster, they agree on the truth
// and on who lies, without talking to each other.
package scenario

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// Where honest collectors get their p-values.
const (
	Metrics = "metrics"  // from the collector's own test, on synthetic samples
	PValues = "p-values" // straight from the world's noise
)

// BriefWithMetrics is the fewest windows that a fault lasts in synthetic
// metrics. The collector's test takes shorter blips for noise if they are common.
const BriefWithMetrics = 3

// A Scenario is also a set of command-line flags.
type Scenario struct {
	Seed           uint64      `json:"seed" default:"1" help:"Seed of the faults, the noise and the takeover."`
	Source         string      `json:"source" default:"metrics" enum:"metrics,p-values" help:"metrics runs the collector's test on synthetic samples; p-values skips it, for fleets too large for one machine."`
	Regions        int         `json:"regions" placeholder:"N" help:"Simulated regions of very uneven size, in a ring. For fleet and score, make the cluster with init --regions N."`
	Liars          float64     `json:"liars" default:"0.1" placeholder:"SHARE" help:"Share of the collectors that lie (default: ${default})."`
	Attack         liar.Attack `json:"attack" default:"mixed" placeholder:"NAME" help:"How they lie: flood, hide, withhold, invert, late, two-faced, creep, sleeper, fickle, all-knowing, switch-off, none, or mixed (the default). To slow the cluster: early, tardy, turns, strong, split, trickle, linger, repeat, json, json-burst, bigjson, fetch or connect."`
	Takeover       string      `json:"takeover" default:"random" enum:"random,hosts,minority,region" help:"Who lies: a random share of each region, or whole hosts. Whatever --liars says: the largest minority of every committee, or one whole region."`
	Noise          world.Noise `json:"noise" default:"line" help:"How honest p-values depend on each other with --source p-values: independent, line, port or negative."`
	Rho            float64     `json:"rho" default:"0.9" help:"Strength of that dependence, from 0 to 1."`
	Faults         float64     `json:"faults_asked" default:"-1" placeholder:"N" help:"Faulty lines in an average window (default: a thousandth of the lines, or 30 if that is more)."`
	Off            float64     `json:"off" placeholder:"SHARE" help:"Share of the lines that never have data."`
	Households     float64     `json:"households,omitempty" placeholder:"SHARE" help:"Share of the lines that are switched off, and say so. It needs --real or --source p-values."`
	PowerCuts      float64     `json:"power_cuts,omitempty" placeholder:"SHARE" help:"Share of the nodes in which a power cut begins, every 60 windows. A tenth of its dying gasps are lost, and half have a cut fibre inside. It needs --source p-values."`
	Degraded       float64     `json:"degraded,omitempty" placeholder:"SHARE" help:"Share of the ports whose lines are all slightly worse, for 25 windows in every 60. Liars then attack ports too. It needs --real or --source p-values."`
	StormEvery     int         `json:"storm_every" placeholder:"N" help:"Make every Nth window a storm."`
	StormShare     float64     `json:"storm_share" default:"0.2" placeholder:"SHARE" help:"Share of the lines that fault at once in a storm (default: ${default})."`
	StormVaried    bool        `json:"storm_varied" help:"Give a storm's lines p-values from 1e-4 to 1e-15, which differ between lines and collectors."`
	StormScattered bool        `json:"storm_scattered" help:"Put a storm on random lines, and not on one stretch."`

	Vantage        float64 `json:"vantage" default:"0.01" placeholder:"SHARE" help:"Further faults, as a share of the others, that only a random part of a line's collectors see (default: ${default})."`
	Sensitivity    float64 `json:"sensitivity" default:"0.2" help:"How much collectors differ in the size of a weak fault: 0.2 is by about 20%."`
	Stragglers     float64 `json:"stragglers" placeholder:"SHARE" help:"Share of honest reports that are over 0.8 s late, with a heavy tail."`
	Lagging        float64 `json:"lagging" default:"0.005" placeholder:"SHARE" help:"Share of the collectors that are honest, and always 0.1 to 9 s late (default: ${default})."`
	LateCommittees float64 `json:"late_committees" placeholder:"SHARE" help:"Share of the committees whose honest reports are all 0.1 to 9 s late, drawn for each window. Their clear faults need late alerts."`
	Hung           float64 `json:"hung" default:"0.005" placeholder:"SHARE" help:"Share of the collectors that are honest, stay connected and never report (default: ${default})."`
	BadUplinks     float64 `json:"bad_uplinks" default:"0.002" placeholder:"SHARE" help:"Share of the collectors that are honest, and see every line as faulty (default: ${default})."`

	Lose         float64 `json:"lose" placeholder:"SHARE" help:"Share of the collectors that are lost at once, on random hosts."`
	LoseSite     int     `json:"lose_site" placeholder:"N" help:"Instead, lose one of N sites. A site is what fleet --part I/N hosts."`
	LoseRegion   bool    `json:"lose_region" help:"Instead, lose the collectors of one region."`
	LoseEvery    int     `json:"lose_every" default:"4" help:"Windows from one loss to the next."`
	LoseFor      int     `json:"lose_for" default:"1" help:"Windows that a loss lasts."`
	LoseSilently bool    `json:"lose_silently" help:"Leave the lost collectors' connections open and silent, as after a power cut."`
}

// Default returns the scenario that no flags give.
func Default() Scenario {
	var s Scenario
	if err := kong.ApplyDefaults(&s); err != nil {
		panic(err) // The tags above are wrong.
	}
	return s
}

// Flags returns the arguments that give another process the same scenario.
func (s Scenario) Flags() (flags []string) {
	for _, flag := range kong.Must(&s, kong.NoDefaultHelp()).Model.Flags {
		flags = append(flags, fmt.Sprintf("--%s=%v", flag.Name, flag.Target))
	}
	return flags
}

// World checks the scenario, and builds its world of so many lines.
func (s Scenario) World(lines int) (*world.World, error) {
	if _, err := liar.ParseAttack(string(s.Attack)); err != nil {
		return nil, err
	}
	if err := s.checkCollectors(); err != nil {
		return nil, err
	}
	if s.PowerCuts > 0 && s.Source != PValues {
		return nil, errors.New("--power-cuts needs --source p-values")
	}
	config := world.Default(s.Seed, lines)
	config.Noise, config.Rho, config.Off, config.Stragglers = s.Noise, s.Rho, s.Off, s.Stragglers
	config.StormEvery, config.StormShare = s.StormEvery, s.StormShare
	config.StormVaried, config.StormScattered = s.StormVaried, s.StormScattered
	config.Vantage, config.Sensitivity, config.Households = s.Vantage, s.Sensitivity, s.Households
	config.Degraded, config.PowerCuts = s.Degraded, s.PowerCuts
	if s.Source == Metrics {
		config.Brief = BriefWithMetrics
	}
	if s.Faults != -1 {
		config.Faults = s.Faults
	}
	return world.New(config)
}

// A Stage is a scenario applied to one cluster.
type Stage struct {
	Scenario
	// Epoch is the cluster's first. It may lack its lines: see Load.
	Epoch *placement.Epoch
	Rule  *fdr.Rule
	World *world.World
	// Lying says who lies, and Gang how.
	Lying    liar.Set
	Gang     liar.Gang
	Schedule wire.Schedule

	// ailments and places, in the order of ByHost, are by collector id.
	ailments []Ailment
	places   []place
	// regions has the collectors of each region. A cluster with none has one.
	regions [][]uint32
}

// Load sets a scenario on the cluster that init made in dir. Unless withLines
// is set, it reads only who sits where, which is much cheaper.
func (s Scenario) Load(dir string, withLines bool) (*Stage, error) {
	first, err := folder.LoadAggregator(folder.AggregatorDir(dir, 0))
	if err != nil {
		return nil, err
	}
	epoch, err := readEpoch(first, withLines)
	if err != nil {
		return nil, fmt.Errorf("reading the committees from the first aggregator's folder: %w", err)
	}
	return s.On(epoch, first.Schedule, withLines)
}

// On sets a scenario on an epoch, which may be without its lines.
func (s Scenario) On(epoch *placement.Epoch, schedule wire.Schedule, withLines bool) (*Stage, error) {
	rule, err := fdr.NewRule(epoch.Rule)
	if err != nil {
		return nil, err
	}
	w, err := s.World(epoch.Rule.Lines)
	if err != nil {
		return nil, err
	}
	stage := &Stage{Scenario: s, Epoch: epoch, Rule: rule, World: w, Schedule: schedule, regions: regionsOf(epoch)}
	if s.Regions > 0 && (s.Regions != len(stage.regions) || !epoch.Regional()) {
		return nil, fmt.Errorf("the cluster's collectors are not in %d regions: make it with init --regions %d", s.Regions, s.Regions)
	}
	if (s.LoseRegion || s.Takeover == "region") && !epoch.Regional() {
		return nil, errors.New("--lose-region and --takeover region need a cluster with regions")
	}
	stage.Lying = stage.takeOver()
	stage.Gang = liar.Gang{Attack: s.Attack, Seed: s.Seed, Cutoff: wire.Cutoff}.Cast(stage.Lying).Ranked(stage.Lying, stage.Members())
	stage.ailments, stage.places = stage.afflict(), placesOf(epoch)
	if withLines {
		stage.Gang.Oracle = &liar.Oracle{Rule: rule, Liars: stage.Lying, Members: stage.Members()}
		for _, committee := range epoch.Committees {
			stage.Gang.Oracle.Lines = append(stage.Gang.Oracle.Lines, committee.Lines)
		}
	}
	return stage, nil
}

func readEpoch(first *folder.Aggregator, withLines bool) (*placement.Epoch, error) {
	if withLines {
		return first.FirstEpoch()
	}
	file, err := os.Open(first.FirstEpochPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return placement.ReadSeating(file)
}

func (s *Stage) takeOver() liar.Set {
	collectors := s.Epoch.Collectors
	switch {
	case s.Attack == liar.None:
		return nil
	case s.Takeover == "minority":
		return liar.Minority(s.Seed, len(collectors), s.Members())
	case s.Takeover == "region":
		return liar.ByRegion(s.Seed, len(collectors), s.regions[s.key("lying region").Below(len(s.regions)):][:1], 1)
	case s.Takeover == "hosts":
		hosts := make([]string, len(collectors))
		for id, collector := range collectors {
			hosts[id] = collector.Host
		}
		return liar.ByHost(s.Seed, hosts, s.Liars)
	}
	return liar.ByRegion(s.Seed, len(collectors), s.regions, s.Liars)
}

// Members returns the collector ids of each committee.
func (s *Stage) Members() [][]uint32 {
	members := make([][]uint32, len(s.Epoch.Committees))
	for i, committee := range s.Epoch.Committees {
		members[i] = committee.Members
	}
	return members
}

// Captured counts the committees in which half or more lie. The guarantee does not cover them.
func (s *Stage) Captured() int {
	captured := 0
	for _, members := range s.Members() {
		if 2*len(s.Lying.Honest(members)) <= len(members) {
			captured++
		}
	}
	return captured
}

// LineID returns the number in a synthetic line's name.
func LineID(name string) (uint32, error) {
	digits, ok := strings.CutPrefix(name, "line-")
	id, err := strconv.ParseUint(digits, 10, 32)
	if !ok || err != nil || len(digits) > 1 && digits[0] == '0' {
		return 0, fmt.Errorf("line %q is not synthetic: make the cluster with init --lines N", name)
	}
	return uint32(id), nil
}

// LineIn returns a line's id in a world. Lines that an operator has added since are unknown to it, and share the id after its last.
func LineIn(w *world.World, name string) uint32 {
	unknown := uint32(w.Config().Lines)
	if id, err := LineID(name); err == nil {
		return min(id, unknown)
	}
	return unknown
}
