package simulate

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// With regions, there are four in a ring, and a collector reaches both neighbours. So no region needs over two of a committee's five seats.
const (
	regionalPerLine = 5
	portsPerNode    = 2
)

var (
	// regionOfNode is very uneven. Further nodes begin again with the first.
	regionOfNode       = []int{0, 0, 0, 0, 0, 1, 1, 1, 2, 2, 3}
	collectorsOfRegion = []int{10, 8, 7, 7}
)

func regionName(region int) string {
	return fmt.Sprint("region-", (region+len(collectorsOfRegion))%len(collectorsOfRegion))
}

// rows returns the lines from one number up to another, each in its usual place.
func (r *run) rows(from, to int) (rows []record.Row) {
	for line := from; line < to; line++ {
		port, ports := line/topology.LinesPerPort, topology.PortsPerNode
		region := 0
		if r.has(withRegions) {
			ports, region = portsPerNode, regionOfNode[port/portsPerNode%len(regionOfNode)]
		}
		rows = append(rows, record.Row{
			Line:  fmt.Sprint("line-", line),
			Place: record.Place{Region: regionName(region), Node: fmt.Sprint("node-", port/ports), Port: fmt.Sprint("port-", port%ports)},
		})
	}
	return rows
}

func linesFile(rows []record.Row) []byte {
	file := []byte("line,port,node,region\n")
	for _, row := range rows {
		file = fmt.Appendf(file, "%s,%s,%s,%s\n", row.Line, row.Port, row.Node, row.Region)
	}
	return file
}

// vantages returns the first collectors, and their file. A collector's name ends with its region.
func vantages() (map[string]record.Vantage, []byte) {
	all, file := map[string]record.Vantage{}, []byte("collector,region,reaches\n")
	for region, count := range collectorsOfRegion {
		vantage := record.Vantage{Region: regionName(region), Reaches: []string{regionName(region - 1), regionName(region + 1)}}
		for range count {
			name := fmt.Sprint("collector-", len(all), "-", vantage.Region)
			all[name], file = vantage, fmt.Appendf(file, "%s,%s,%s\n", name, vantage.Region, strings.Join(vantage.Reaches, ";"))
		}
	}
	return all, file
}

// darkness has the windows in which regions' lines were dead. It is safe for concurrent use.
type darkness struct {
	mu     sync.Mutex
	spells []darkSpell
}

type darkSpell struct {
	region      int
	first, last int64
}

func (d *darkness) begin(region int, first int64) (end func(last int64)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.spells = append(d.spells, darkSpell{region, first, math.MaxInt64})
	return func(last int64) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.spells[len(d.spells)-1].last = last
	}
}

func (d *darkness) dead(window int64, line int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	region := regionOfNode[line/topology.LinesPerPort/portsPerNode%len(regionOfNode)]
	return slices.ContainsFunc(d.spells, func(s darkSpell) bool { return s.region == region && s.first <= window && window <= s.last })
}

// storm kills every line of a region, from the next window that nobody has begun to report.
func (r *run) storm(region int) (undo func()) {
	end := r.dark.begin(region, r.Schedule.LastClosed(time.Now().Add(slack))+1)
	return func() { end(r.Schedule.LastClosed(time.Now().Add(slack))) }
}

// loseRegion takes a region's lines and its collectors at once, and one time in three an aggregator too.
func (r *run) loseRegion() {
	region := r.random.IntN(len(collectorsOfRegion))
	name := regionName(region)
	r.aim()
	undos := []func(){r.storm(region), r.partition(name, record.Dark, nil, nil, func(f simnet.Flow) bool { return strings.HasSuffix(f.Dialer, name) })}
	if r.random.IntN(3) == 0 {
		r.overlap(1)
	}
	time.Sleep(r.between(20*time.Second, 2*time.Minute))
	r.undo(undos...)
}
