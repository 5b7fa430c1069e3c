package liar

import (
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// Places returns what a liar says of its committee's ports, in the manner of its attack on lines.
func (g Gang) Places(w *world.Window, ports []world.Port, collector uint32) []fdr.PlaceP {
	switch g.Role(collector) {
	case Hide, SwitchOff:
		return nil
	case Flood, Late, TwoFaced, Fickle:
		return Frame(ports, nil)
	case Invert, AllKnowing:
		return Frame(ports, w.Ports)
	case Sleeper:
		if awake(w.Number) {
			return Frame(ports, w.Ports)
		}
	}
	return w.HonestPlaces(ports, collector)
}

// inventedPlace is a key that no inventory has.
const inventedPlace = 1

// Frame calls each port degraded and dead, but hides the troubles that it is given. It adds a place that does not exist.
func Frame(ports []world.Port, hidden map[uint32]world.PortTrouble) []fdr.PlaceP {
	said := []fdr.PlaceP{{Key: inventedPlace, P: zero}}
	for _, port := range ports {
		if hidden[port.Number].Degraded == 0 {
			said = append(said, fdr.PlaceP{Key: port.Key, P: zero})
		}
		if !hidden[port.Number].Dead {
			said = append(said, fdr.PlaceP{Key: port.Key.Dead(), P: zero})
		}
	}
	return world.ByKey(said)
}
