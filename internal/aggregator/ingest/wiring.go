package ingest

import (
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// wiring groups a committee's lines by their ports, so that its members can test each port as a whole.
func wiring(inventory *topology.Inventory, lines []uint32) []wire.Wiring {
	return wire.WiringOf(len(lines), func(position int) (region, node, port string) {
		place := inventory.Place(lines[position])
		return place.Region, place.Node, place.Port
	})
}
