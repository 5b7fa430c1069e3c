package placement

import (
	"slices"
	"strconv"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// The shape of the synthetic topology.
const (
	LinesPerPort   = 48
	PortsPerNode   = 20
	NodesPerRegion = 100
)

// DefaultAlpha is the false discovery rate that a cluster promises by default.
const DefaultAlpha = 0.05

// SyntheticInventory returns lines named line-0, line-1 and so on, whose ids are
// their numbers. So are the group ids: line i is in port group i/LinesPerPort.
func SyntheticInventory(lines int) *Inventory {
	v := &Inventory{active: slices.Repeat([]bool{true}, lines), placeOf: make([]uint32, lines)}
	name := []byte("line-")
	v.names = nameList{text: make([]byte, 0, lines*(len(name)+len(strconv.Itoa(lines)))), ends: make([]uint16, 0, lines)}
	name = slices.Grow(name, 20)
	for id := range lines {
		v.names.add(string(strconv.AppendInt(name, int64(id), 10)))
		v.placeOf[id] = uint32(id / LinesPerPort)
	}
	for port := 0; port*LinesPerPort < lines; port++ {
		node := port / PortsPerNode
		v.places = append(v.places, Place{
			Region: "region-" + strconv.Itoa(node/NodesPerRegion),
			Node:   "node-" + strconv.Itoa(node),
			Port:   "port-" + strconv.Itoa(port%PortsPerNode),
		})
	}
	v.summarise()
	return v
}

// SyntheticCollectors returns collector-0, collector-1 and so on, each on a
// machine of its own.
func SyntheticCollectors(count int) []Collector {
	collectors := make([]Collector, count)
	for id := range collectors {
		collectors[id].Name = "collector-" + strconv.Itoa(id)
	}
	return collectors
}

// Synthetic returns epoch 1 of a synthetic fleet under the default rule.
func Synthetic(lines, collectors, perLine int, key Key) (*Epoch, error) {
	rule, err := fdr.DefaultParams(lines, perLine, DefaultAlpha)
	if err != nil {
		return nil, err
	}
	return NewEpoch(SyntheticInventory(lines), SyntheticCollectors(collectors), rule, key)
}
