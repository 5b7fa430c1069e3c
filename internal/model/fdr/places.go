package fdr

import "slices"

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
	var votes []P
	for len(lists) >= r.need { // Each list ascends, so the least of their first keys is the next place.
		key := lists[0][0].Key
		for _, list := range lists {
			key = min(key, list[0].Key)
		}
		votes = votes[:0]
		for i, list := range lists {
			if list[0].Key != key {
				continue
			}
			lists[i] = list[1:]
			if list[0].P >= r.cut {
				votes = append(votes, list[0].P)
			}
		}
		lists = slices.DeleteFunc(lists, func(list []PlaceP) bool { return len(list) == 0 })
		if e := r.mergeVotes(votes); e >= r.least {
			merged = append(merged, PlaceCandidate{key, e})
		}
	}
	return merged
}

// mergeVotes returns the e-value of a place that some seats back. It sorts their p-values.
func (r *Rule) mergeVotes(votes []P) E {
	if len(votes) < r.need {
		return 0
	}
	slices.Sort(votes)
	var sum E
	for _, p := range votes[:max(0, r.need-(r.params.PerLine-len(votes)))] {
		sum += r.Calibrate(p)
	}
	return (sum / E(r.need)).rounded()
}
