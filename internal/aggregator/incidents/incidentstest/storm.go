package incidentstest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// CabinetLines is the size of a node in Cabinets.
const CabinetLines = 96

// Cabinets returns an inventory of small nodes, and faults in all but the first that make a ticket for each.
func Cabinets(nodes int) (_ *topology.Inventory, faulty []uint32) {
	var rows strings.Builder
	rows.WriteString("line,region,node,port\n")
	for line := range nodes * CabinetLines {
		fmt.Fprintf(&rows, "L%d,r%d,n%d,p%d\n", line, line/80_000, line/CabinetLines, line%CabinetLines/8)
		if line >= CabinetLines && line%CabinetLines < 3 {
			faulty = append(faulty, uint32(line))
		}
	}
	return must.Get(topology.ReadInventory(strings.NewReader(rows.String()), nil)), faulty
}

// NewOf is New for other lines.
func NewOf(t *testing.T, lines *topology.Inventory) *Cluster {
	collectors := 3 * (1 + lines.Len()/2000)
	c, rule := New(t), must.Get(placement.Synthetic(lines.Len(), collectors, 3, placement.Key{})).Rule
	epoch := must.Get(placement.NewEpoch(lines, placement.SyntheticCollectors(collectors), rule, placement.Key{}))
	c.Replica = statetest.New(t, Schedule, epoch, Schedule.At(time.Now()))
	c.Runner.Store = c.Store
	return c
}
