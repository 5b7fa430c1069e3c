// Package glance counts one window's faulty, blind, off and silenced lines in every region, node and port.
// That takes a step for each port and each line in trouble, and none for a healthy line.
package glance

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Area is the network, or a region, node or port.
type Area struct {
	// Name is [incident.Unnamed] for the lines that have no place of its level.
	Name string
	// A line is at most one of faulty, blind and off. A silenced one may be any.
	Lines, Faulty, Blind, Off, Silenced int

	parts []*Area
}

// Survey returns the network in a window, given its own inventory and its late alerts.
func Survey(inventory *topology.Inventory, record *wire.Record, late []wire.Alert, silences *incident.SilenceIndex, labels *facts.Table) *Area {
	network, ports := layOut(inventory)
	port := func(line uint32) *Area { return &ports[inventory.PlaceIndex(line)] }
	for _, alert := range record.Alerts {
		port(alert.Line).Faulty++
	}
	for _, line := range record.Blind {
		port(line).Blind++
	}
	for _, line := range record.Off {
		port(line).Off++
	}
	for _, alert := range late { // Its line was blind.
		port(alert.Line).Faulty++
		port(alert.Line).Blind--
	}
	silences.CountByPlace(inventory, labels, func(place uint32, lines int) { ports[place].Silenced += lines })
	network.sum(record.AllBlind)
	return network
}

// layOut returns the network with no trouble in it, and its ports in the order of the inventory's places.
func layOut(inventory *topology.Inventory) (network *Area, ports []Area) {
	network, ports = new(Area), make([]Area, 0, inventory.PlaceCount())
	type key struct {
		parent *Area
		name   string
	}
	known := map[key]*Area{}
	within := func(parent *Area, name string) *Area {
		k := key{parent, cmp.Or(name, incident.Unnamed)}
		if known[k] == nil {
			known[k] = &Area{Name: k.name}
			parent.parts = append(parent.parts, known[k])
		}
		return known[k]
	}
	var node *Area
	var last topology.Place
	for place, lines := range inventory.Places() {
		if ports = append(ports, Area{Name: cmp.Or(place.Port, incident.Unnamed), Lines: lines}); lines == 0 {
			continue
		}
		if node == nil || place.Node != last.Node || place.Region != last.Region {
			node, last = within(within(network, place.Region), place.Node), place
		}
		node.parts = append(node.parts, &ports[len(ports)-1])
	}
	return network, ports
}

// sum counts upward from the ports.
func (a *Area) sum(allBlind bool) {
	for _, part := range a.parts {
		part.sum(allBlind)
		a.Lines, a.Faulty, a.Blind, a.Silenced = a.Lines+part.Lines, a.Faulty+part.Faulty, a.Blind+part.Blind, a.Silenced+part.Silenced
		a.Off += part.Off
	}
	if allBlind {
		a.Blind = a.Lines - a.Faulty - a.Off
	}
}

// Part returns the area of a name just below this one, or nil.
func (a *Area) Part(name string) *Area {
	if at := slices.IndexFunc(a.parts, func(part *Area) bool { return part.Name == name }); at >= 0 {
		return a.parts[at]
	}
	return nil
}

// Parts lists the areas just below this one, with the most lines in trouble first, and otherwise as the inventory has them.
// Neither a late alert nor a silence changes that order.
func (a *Area) Parts() []*Area {
	return slices.SortedStableFunc(slices.Values(a.parts), func(a, b *Area) int { return cmp.Compare(b.Faulty+b.Blind, a.Faulty+a.Blind) })
}
