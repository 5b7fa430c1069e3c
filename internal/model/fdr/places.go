package fdr

import (
	"cmp"
	"slices"
)

// PlaceKey stands for a port or a node, in every committee and epoch.
type PlaceKey uint64

// Dead returns the key under which a report says that none of the place's lines answers.
// The place's own key says that they are slightly worse.
func (k PlaceKey) Dead() PlaceKey { return ^k }

// FewestInPlace is the fewest lines of a place that can alert. A line is in one port and one node, and each can be dead or degraded.
// So there are never more claims about places than there are lines.
const FewestInPlace = 4

// PlaceP is one collector's p-value for its lines of a place, taken together.
type PlaceP struct {
	Key PlaceKey
	P   P
}

// PlaceCandidate is a place with one committee's merged e-value.
type PlaceCandidate struct {
	Key PlaceKey
	E   E
}

// mergePlaces merges places as candidates does lines: each gets the mean of its Need smallest e-values,
// and a seat that does not list it has an e-value of 0. So a minority can neither raise a place nor invent one.
func (r *Rule) mergePlaces(reports []*Report) (merged []PlaceCandidate) {
	var lists [][]PlaceP
	for _, report := range reports {
		if report != nil && len(report.Places) > 0 {
			lists = append(lists, report.Places)
		}
	}
	if len(lists) < r.need { // So the long lists of liars alone cost no sort.
		return nil
	}
	said := slices.Concat(lists...)
	said = slices.DeleteFunc(said, func(s PlaceP) bool { return s.P < r.cut })
	slices.SortFunc(said, func(a, b PlaceP) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.P, b.P)) })
	for len(said) > 0 {
		votes := 1
		for votes < len(said) && said[votes].Key == said[0].Key {
			votes++
		}
		var sum E
		for _, s := range said[:max(0, r.need-(r.params.PerLine-votes))] {
			sum += r.Calibrate(s.P)
		}
		if e := (sum / E(r.need)).rounded(); votes >= r.need && e >= r.least {
			merged = append(merged, PlaceCandidate{said[0].Key, e})
		}
		said = said[votes:]
	}
	return merged
}
