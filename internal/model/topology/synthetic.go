package topology

import (
	"slices"
	"strconv"
)

// The shape of the synthetic topology.
const (
	LinesPerPort   = 48
	PortsPerNode   = 20
	NodesPerRegion = 100
)

// SyntheticInventory returns lines named line-0, line-1 and so on, whose ids are
// their numbers. So are the group ids: line i is in port group i/LinesPerPort.
func SyntheticInventory(lines int) *Inventory {
	return SyntheticInRegions(lines, func(port int) int { return port / PortsPerNode / NodesPerRegion })
}

// SyntheticInRegions is SyntheticInventory with each port in a region of the caller's choice.
func SyntheticInRegions(lines int, regionOf func(port int) int) *Inventory {
	v := new(Inventory).Amend()
	for port := range (lines + LinesPerPort - 1) / LinesPerPort {
		v.AddPlace(Place{
			Region: "region-" + strconv.Itoa(regionOf(port)),
			Node:   "node-" + strconv.Itoa(port/PortsPerNode),
			Port:   "port-" + strconv.Itoa(port%PortsPerNode),
		})
	}
	name := slices.Grow([]byte("line-"), 20)
	for id := range lines {
		v.Put(v.Issue(string(strconv.AppendInt(name, int64(id), 10))), uint32(id/LinesPerPort))
	}
	return v.Done()
}
