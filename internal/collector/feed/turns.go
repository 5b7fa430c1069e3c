package feed

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// concurrentWrites bounds the memory that bodies can take.
	concurrentWrites = 8
	// patience is how long a write waits for its turn before it is told to retry.
	patience = 2 * time.Second
)

// SenderOf returns who is charged for a connection from an address: its machine, or its network if that is IPv6.
func SenderOf(address string) netip.Addr {
	from, _ := netip.ParseAddrPort(address) // All that have no address are one sender.
	sender := from.Addr().Unmap()
	if sender.Is6() && !sender.IsLoopback() {
		return netip.PrefixFrom(sender, 64).Masked().Addr()
	}
	return sender
}

// turns shares out the writes that may be under way. A sender gets another only while it has fewer than are free,
// so no three senders can take them all. Its writes are parsed one at a time, so another's waits for at most one of them.
type turns struct {
	mu      sync.Mutex
	taken   int
	senders map[netip.Addr]*sender
	freed   chan struct{} // closed when a turn ends
}

type sender struct {
	turns   int
	parsing sync.Mutex
}

// take waits for a turn, and returns nil if there was none.
func (t *turns) take(from netip.Addr) *sender {
	for giveUp := time.After(patience); ; {
		s, freed := t.try(from)
		if s != nil {
			return s
		}
		select {
		case <-freed:
		case <-giveUp:
			return nil
		}
	}
}

func (t *turns) try(from netip.Addr) (_ *sender, freed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.senders[from]
	if s == nil {
		s = new(sender)
	}
	if s.turns >= concurrentWrites-t.taken {
		if t.freed == nil {
			t.freed = make(chan struct{})
		}
		return nil, t.freed
	}
	t.senders[from] = s
	s.turns, t.taken = s.turns+1, t.taken+1
	return s, nil
}

func (t *turns) end(from netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.senders[from]
	if s.turns, t.taken = s.turns-1, t.taken-1; s.turns == 0 {
		delete(t.senders, from)
	}
	if t.freed != nil {
		close(t.freed)
		t.freed = nil
	}
}
