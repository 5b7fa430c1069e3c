package relaying

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
)

// Readers has the ids of the collectors that say that they read Kafka.
type Readers map[uint32]bool

func (r Readers) seats(members []uint32) (mask uint64) {
	for seat, id := range members {
		if r[id] {
			mask |= 1 << seat
		}
	}
	return mask
}

// SourcesOf returns how many independent sources a line has now, or 0 if it is retired.
func SourcesOf(head *state.Head, kafka Readers, line uint32) int {
	if int(line) >= head.Current.Inventory.Len() {
		return 0
	}
	committee, _, watched := head.Current.Position(line)
	if !watched {
		return 0
	}
	members := head.Current.Committees[committee].Members
	return head.Relays.Table.Sources(head.Current.Inventory.Place(line).Node, len(members), kafka.seats(members))
}

// Sources counts the lines by how many they have, fewest first.
func (d *Directory) Sources(head *state.Head, kafka Readers) (counts []client.SourceCount) {
	d.mu.Lock()
	defer d.mu.Unlock()
	lines := map[int]int{}
	for number, committee := range head.Current.Committees {
		byNode := map[string]int{"": len(committee.Lines)}
		if len(head.Relays.Table.All()) > 0 {
			byNode = d.committeeLocked(head, number).lines
		}
		seats := kafka.seats(committee.Members)
		for node, count := range byNode {
			if count > 0 {
				lines[head.Relays.Table.Sources(node, len(committee.Members), seats)] += count
			}
		}
	}
	for _, sources := range slices.Sorted(maps.Keys(lines)) {
		counts = append(counts, client.SourceCount{Sources: sources, Lines: lines[sources]})
	}
	return counts
}
