package api

import (
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// placeGraph asks the committee that has most lines of a port or a node for their mean.
func (s *server) placeGraph(c *call, wanted incident.Place, query wire.GraphQuery) (client.Graph, error) {
	epoch := s.Store.Head().Current.Epoch
	place, inside, err := findPlace(epoch.Inventory, wanted)
	if err != nil {
		return client.Graph{}, err
	}
	if !s.graphs.admits(c.Context(), c.who) {
		return client.Graph{}, errTooManyGraphs
	}
	lines := make([]int, len(epoch.Committees))
	for i, committee := range epoch.Committees {
		for _, line := range committee.Lines {
			if inside[epoch.Inventory.PlaceIndex(line)] {
				lines[i]++
			}
		}
	}
	members := epoch.Committees[slices.Index(lines, slices.Max(lines))].Members
	graph, err := s.Cluster.Graph(c.Context(), wire.PlaceSubject(fdr.KeyOf(place.Region, place.Node, place.Port)), query, [][]uint32{members})
	if err != nil {
		return client.Graph{}, unavailable("the place's collectors could not be asked in time")
	}
	graph.Place, graph.Spells = &client.Place{Region: place.Region, Node: place.Node, Port: place.Port}, []client.Spell{}
	return graph, nil
}

// findPlace returns the one port that a filter matches, or the one node if it names no port. inside has its places, by their index.
func findPlace(inventory *topology.Inventory, wanted incident.Place) (found topology.Place, inside []bool, _ error) {
	inside, index := make([]bool, inventory.PlaceCount()), -1
	for place, lines := range inventory.Places() {
		index++
		if lines == 0 || !wanted.Holds(incident.Place{Region: place.Region, Node: place.Node, Port: place.Port}) {
			continue
		}
		if wanted.Port == "" {
			place.Port = ""
		}
		if found != (topology.Place{}) && found != place {
			return found, nil, refuse(http.StatusBadRequest, "several places match %.200q: name the region and the node too", wanted.String())
		}
		found, inside[index] = place, true
	}
	if found.Node == "" && found.Port == "" {
		return found, nil, refuse(http.StatusNotFound, "there is no port or node %.200q", wanted.String())
	}
	return found, inside, nil
}
