// Package relaying tells each relay its duty. A relay learns the lines of its own nodes, and the members of its own share of their seats.
// It also counts the independent sources that lines are left with.
package relaying

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A Directory finds relays' committees. Relays ask every few seconds, so it looks at a committee's lines only after they have changed.
// The zero value is ready, and it is safe for concurrent use.
type Directory struct {
	mu         sync.Mutex
	committees []committeeShares
}

type committeeShares struct {
	revision uint64 // plus one, so that zero is none
	byRelay  map[string][]relays.Share
	// lines counts those of the present epoch, by node.
	lines map[string]int
}

// Duty returns a relay's. It leaves out the contents of the streams whose versions are held.
func (d *Directory) Duty(head *state.Head, relay *relays.Relay, held []uint64) wire.RelayDuty {
	duty := wire.RelayDuty{Nodes: relay.Nodes, Address: relay.Address, Removed: head.RemovedIndexes(), Renewed: head.RenewedAggregators(), Proof: head.Notices.Proof()}
	duty.Terms = head.Relays.Terms[relay.Name]
	for _, aggregator := range head.Aggregators {
		if !aggregator.Merger {
			duty.Aggregators = append(duty.Aggregators, aggregator.Address)
		}
	}
	slices.Sort(held)
	for _, id := range d.streams(head, relay.Name) {
		its := members(head, id)
		version := xxhash.Sum64(fmt.Append(nil, id, head.Lineage, head.CommitteeRevisions(id.Committee).Duty, its))
		stream := wire.RelayStream{StreamID: id, Version: version}
		if _, has := slices.BinarySearch(held, version); !has {
			stream.Members = its
			stream.Lines, stream.NodeOf = lines(head, relay, id)
		}
		duty.Streams = append(duty.Streams, stream)
	}
	return duty
}

// epochs returns those that assignments name, and that have a committee.
func epochs(head *state.Head, committee int) []*state.ActiveEpoch {
	return slices.DeleteFunc([]*state.ActiveEpoch{head.Current, head.Next}, func(e *state.ActiveEpoch) bool { return e == nil || committee >= len(e.Committees) })
}

func (d *Directory) streams(head *state.Head, relay string) (ids []wire.StreamID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for committee := range max(len(head.Current.Committees), len(cmp.Or(head.Next, head.Current).Committees)) {
		for _, share := range d.committeeLocked(head, committee).byRelay[relay] {
			ids = append(ids, wire.StreamID{Committee: committee, Share: share})
		}
	}
	return ids
}

func (d *Directory) committeeLocked(head *state.Head, committee int) *committeeShares {
	for len(d.committees) <= committee {
		d.committees = append(d.committees, committeeShares{})
	}
	known := &d.committees[committee]
	if revision := head.CommitteeRevisions(committee).Duty + 1; known.revision != revision {
		*known = committeeShares{revision, sharesOf(head, committee), map[string]int{}}
		if committee < len(head.Current.Committees) {
			for _, line := range head.Current.Committees[committee].Lines {
				known.lines[head.Current.Inventory.Place(line).Node]++
			}
		}
	}
	return known
}

func sharesOf(head *state.Head, committee int) map[string][]relays.Share {
	byRelay := map[string][]relays.Share{}
	for _, epoch := range epochs(head, committee) {
		for _, node := range epoch.Inventory.Nodes(epoch.Committees[committee].Lines) {
			its := head.Relays.Table.Of(node)
			for index, relay := range its {
				if share := relays.ShareOf(index, len(its)); !slices.Contains(byRelay[relay.Name], share) {
					byRelay[relay.Name] = append(byRelay[relay.Name], share)
				}
			}
		}
	}
	return byRelay
}

func lines(head *state.Head, relay *relays.Relay, id wire.StreamID) (names []string, nodeOf []int) {
	positions, found := make(map[string]int, len(relay.Nodes)), map[string]int{}
	for position, node := range relay.Nodes {
		positions[node] = position
	}
	for _, epoch := range epochs(head, id.Committee) {
		for _, line := range epoch.Committees[id.Committee].Lines {
			node := epoch.Inventory.Place(line).Node
			its := head.Relays.Table.Of(node)
			if index := slices.Index(its, relay); index >= 0 && relays.ShareOf(index, len(its)) == id.Share {
				found[epoch.Inventory.Name(line)] = positions[node]
			}
		}
	}
	names = slices.Sorted(maps.Keys(found))
	for _, name := range names {
		nodeOf = append(nodeOf, found[name])
	}
	return names, nodeOf
}

// members includes those in quarantine, whose reports count again once they are released.
func members(head *state.Head, id wire.StreamID) (all []wire.RelayMember) {
	for _, epoch := range epochs(head, id.Committee) {
		for seat, number := range epoch.Committees[id.Committee].Members {
			collector := epoch.Collectors[number]
			who := principal.Identity{Role: principal.Collector, Name: collector.Name}
			if id.Share.Has(seat) && !collector.Retired && !head.IsRevoked(who) {
				all = append(all, wire.RelayMember{Name: who.Name, Key: head.Pins[who.Name], Renewed: head.Renewals[state.RevocationKey(who)]})
			}
		}
	}
	// Sorting also hides who has which seat.
	slices.SortFunc(all, func(a, b wire.RelayMember) int { return cmp.Compare(a.Name, b.Name) })
	return slices.Compact(all)
}
