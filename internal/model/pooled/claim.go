package pooled

import (
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func level(claim wire.PlaceClaim) topology.Level {
	if claim.OnNode() {
		return topology.Node
	}
	return topology.Port
}

// Known reports whether an inventory has, or has had, all the places of some alerts. The rest of this file needs that.
func Known(inventory *topology.Inventory, alerts []wire.PlaceAlert) bool {
	return !slices.ContainsFunc(alerts, func(a wire.PlaceAlert) bool { return int(a.Place.ID()) >= inventory.GroupCount(level(a.Place)) })
}

// Place returns the names of a claim's place. Every later inventory gives the same, even once it has no line there.
func Place(inventory *topology.Inventory, claim wire.PlaceClaim) topology.Place {
	return inventory.GroupPlace(level(claim), topology.GroupID(claim.ID()))
}

// Size returns how many lines a claim's place has.
func Size(inventory *topology.Inventory, claim wire.PlaceClaim) int {
	return inventory.GroupSize(level(claim), topology.GroupID(claim.ID()))
}

// Key returns the key by which collectors know a claim's place.
func Key(inventory *topology.Inventory, claim wire.PlaceClaim) fdr.PlaceKey {
	place := Place(inventory, claim)
	return fdr.KeyOf(place.Region, place.Node, place.Port)
}

// Namer returns what gives a claim's place as a path, widest first. Digests depend on it, so it must never change.
func Namer(inventory *topology.Inventory) func(wire.PlaceClaim) string {
	return func(claim wire.PlaceClaim) string {
		place := Place(inventory, claim)
		return strings.Join(slices.DeleteFunc([]string{place.Region, place.Node, place.Port}, func(name string) bool { return name == "" }), "/")
	}
}
