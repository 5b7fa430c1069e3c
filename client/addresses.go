package client

import (
	"slices"
	"strings"
	"sync"
)

// ReplicasHeader lists the addresses of the cluster's replicas, separated by commas, on answers to a valid token.
const ReplicasHeader = "Quorvet-Replicas"

// addressBook has the aggregators that a client asks. It is safe for concurrent use.
//
// The addresses that the cluster gives for itself may not work from here, as behind a tunnel.
// So they come into use only once a follower finds that no other does.
type addressBook struct {
	mu sync.Mutex
	// asked is replaced, never modified.
	asked []string
	// told is the last ReplicasHeader, and named has every address that any has had.
	told  string
	named []string
	// pinned says that it never changes.
	pinned bool
}

// list returns the addresses to ask. The caller must not change them.
func (b *addressBook) list() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.asked
}

// hear takes a ReplicasHeader, which may be empty.
func (b *addressBook) hear(header string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if header != "" && header != b.told && !b.pinned {
		b.told, b.named = header, union(b.named, strings.Split(header, ","))
	}
}

// update adds the replicas that were last heard of, and drops those that have left.
func (b *addressBook) update() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.told == "" {
		return
	}
	present := strings.Split(b.told, ",")
	b.asked = slices.DeleteFunc(union(b.asked, present), func(address string) bool {
		return slices.Contains(b.named, address) && !slices.Contains(present, address)
	})
}

// union returns a new list.
func union(first, second []string) []string {
	return slices.Concat(first, slices.DeleteFunc(slices.Clone(second), func(address string) bool { return slices.Contains(first, address) }))
}
