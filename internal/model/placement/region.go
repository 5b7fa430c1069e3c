package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/topology"
)

// A committee serves one region, and every member reaches it. Regions bind only once a
// collector has one. Until then every line counts as in the region "", and so does every
// committee: a cluster with no regions is the case of one region.

// A Vantage is where a collector stands, and which lines it can measure from there.
// The zero value reaches every line.
type Vantage struct {
	Region string `json:"region,omitempty"`
	// Reaches lists the further regions, sorted and joined by semicolons.
	Reaches string `json:"reaches,omitempty"`
}

// NewVantage checks a collector's region and the further ones that it reaches.
func NewVantage(region string, reaches []string) (Vantage, error) {
	var further []string
	for _, name := range append([]string{region}, reaches...) {
		if name = strings.TrimSpace(name); name == "" {
			continue
		}
		if err := topology.CheckName(name); err != nil {
			return Vantage{}, err
		}
		if name != strings.TrimSpace(region) {
			further = append(further, name)
		}
	}
	if region = strings.TrimSpace(region); region == "" && len(further) > 0 {
		return Vantage{}, fmt.Errorf("it reaches %q and has no region: give it one, or leave both empty if it reaches every line", further[0])
	}
	slices.Sort(further)
	return Vantage{Region: region, Reaches: strings.Join(slices.Compact(further), ";")}, nil
}

// Further returns the regions that it reaches besides its own.
func (v Vantage) Further() []string {
	if v.Reaches == "" {
		return nil
	}
	return strings.Split(v.Reaches, ";")
}

// Covers reports whether it can measure a region's lines.
func (v Vantage) Covers(region string) bool {
	if v.Region == "" || v.Region == region {
		return true
	}
	for name := range strings.SplitSeq(v.Reaches, ";") {
		if name == region && name != "" {
			return true
		}
	}
	return false
}

// Regional reports whether some collector that stays has a region.
func (e *Epoch) Regional() bool {
	return slices.ContainsFunc(e.Collectors, func(c Collector) bool { return c.Region != "" && !c.Retired && !c.Leaving })
}

// AwaitsRegion reports whether a line is on a committee of another region, until a move gives it one of its own.
func (e *Epoch) AwaitsRegion(line uint32) bool {
	home := e.homeIndex().At(line)
	return e.Change.Unfinished && home != 0 && !slices.Contains([]string{"", e.Inventory.Place(line).Region}, e.Committees[home-1].Region)
}

// CheckRegions refuses a list of collectors that contradicts itself, or spells a region in two ways.
func CheckRegions(collectors []Collector, inventory *topology.Inventory) error {
	spelt, hosts := map[string]string{}, map[string]Collector{}
	lines := inventory.ByRegion()
	for _, name := range slices.Sorted(maps.Keys(lines)) {
		spelt[topology.PlainLower(name)] = name
	}
	checked := map[Vantage]bool{}
	for _, c := range collectors {
		if other, shared := hosts[c.Host]; shared && other.Vantage != c.Vantage {
			return fmt.Errorf("%q and %q share the host %q, so they must have the same region and reaches", other.Name, c.Name, c.Host)
		} else if c.Host != "" {
			hosts[c.Host] = c
		}
		if checked[c.Vantage] {
			continue
		}
		checked[c.Vantage] = true
		for _, name := range append(c.Further(), c.Region) {
			if first, seen := spelt[topology.PlainLower(name)]; !seen {
				spelt[topology.PlainLower(name)] = name
			} else if first != name && lines[name] == 0 {
				return fmt.Errorf("collector %q has the region %+q, which differs only in case, Unicode form or a final dot from %+q: spell them alike", c.Name, name, first)
			}
		}
	}
	return nil
}

// UnknownRegions returns the regions that collectors stand in or reach, but that have no lines. They may be misspelt.
func UnknownRegions(collectors []Collector, inventory *topology.Inventory) []string {
	lines, vantages, unknown := inventory.ByRegion(), map[Vantage]bool{}, map[string]bool{}
	for _, c := range collectors {
		vantages[c.Vantage] = true
	}
	for v := range vantages {
		for _, name := range append(v.Further(), v.Region) {
			if name != "" && lines[name] == 0 {
				unknown[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(unknown))
}

// OutOfReach counts the lines that most of their committee cannot reach.
func (e *Epoch) OutOfReach() (count int) {
	if !e.Regional() {
		return 0
	}
	for _, committee := range e.Committees {
		missing := map[string]int{} // by region
		for _, line := range committee.Lines {
			region := e.Inventory.Place(line).Region
			if _, known := missing[region]; !known {
				missing[region] = len(slices.DeleteFunc(slices.Clone(committee.Members), func(id uint32) bool { return e.Collectors[id].Covers(region) }))
			}
			if 2*missing[region] >= len(committee.Members) {
				count++
			}
		}
	}
	return count
}
