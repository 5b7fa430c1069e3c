package placement

import (
	"fmt"
	"io"
	"strings"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/table"
)

// MaxCollectors is the most collectors that a cluster can ever enrol.
const MaxCollectors = 1_000_000

// CollectorColumns are those that ReadCollectors reads.
var CollectorColumns = []table.Column{
	{Name: "collector", Aliases: []string{"collector id", "collector name"}},
	{Name: "host", Aliases: []string{"host name", "host id"}, Optional: true},
	{Name: "replaces", Optional: true},
	{Name: "region", Aliases: []string{"region id", "region name"}, Optional: true},
	{Name: "reaches", Optional: true},
}

// ReadCollectors reads CSV with a collector column, and optional host, region, reaches
// and replaces. The last names the collector whose seat a new one inherits.
func ReadCollectors(r io.Reader) ([]Collector, error) {
	var collectors []Collector
	rowOf := map[string]int{}
	err := topology.EachListed(table.Each, r, CollectorColumns, func(rows *table.Reader, fields []string) error {
		collector, err := NewCollector(fields[0], topology.OptionalCell(fields[1]))
		if err != nil {
			return err
		}
		if collector.Vantage, err = NewVantage(topology.RegionCell(fields[3]), strings.Split(topology.RegionCell(fields[4]), ";")); err != nil {
			return fmt.Errorf("collector %q: %w", collector.Name, err)
		}
		if first, listed := rowOf[collector.Name]; listed {
			return fmt.Errorf("collector %q is %w, first in row %d", collector.Name, topology.ErrDuplicate, first)
		}
		if len(collectors) == MaxCollectors {
			return fmt.Errorf("more than %d collectors", MaxCollectors)
		}
		rowOf[collector.Name], collector.Succeeds = rows.Row(), topology.OptionalCell(fields[2])
		collectors = append(collectors, collector)
		return nil
	})
	return collectors, err
}

// NewCollector checks a collector's name, which also names its folder. Host
// names are compared without case, as in DNS.
func NewCollector(name, host string) (Collector, error) {
	if err := topology.CheckName(name); err != nil {
		return Collector{}, err
	}
	if strings.ContainsAny(name, `/\`) || strings.HasPrefix(name, ".") {
		return Collector{}, fmt.Errorf("collector %q cannot name a folder: it has a slash or begins with a dot", name)
	}
	if host != "" {
		if err := topology.CheckName(host); err != nil {
			return Collector{}, err
		}
	}
	return Collector{Name: name, Host: strings.ToLower(host)}, nil
}
