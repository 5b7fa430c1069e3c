package state

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// A final list's digest covers the name of every undecided line. After an outage those are all lines, for each window that it
// missed, and hashing them would hold up the live sets on every replica. So the proposer does it, as for a SealedRecord.

// A LateSeal has the digest of the list that a Late ends. It counts only if the list is still as it was then.
type LateSeal struct {
	// Previous is the digest that the list follows, and Alerts how many it has. Alerts are only ever added.
	Previous wire.Digest `json:"previous"`
	Alerts   int         `json:"alerts"`
	Digest   wire.Digest `json:"digest"`
}

// unsealed returns a Late's final list, which follows some digest, without its own.
func (l *Late) unsealed(h *Head, previous wire.Digest, lists lateLists) lateLink {
	return lateLink{nowMS: l.NowMS, follows: h.LateLast, packed: lists.all.Packed, LateList: wire.LateList{
		Window: l.Window, Complete: l.Complete, Previous: previous, Status: label(h.Schedule, l.Window, l.NowMS, l.Deferred),
	}}
}

// link is unsealed, with the digest.
func (l *Late) link(h *Head, previous wire.Digest, lists lateLists) lateLink {
	link := l.unsealed(h, previous, lists)
	if seal := l.Seal; seal != nil && seal.Previous == previous && seal.Alerts == lists.all.Len() {
		link.Digest = seal.Digest
	} else {
		link.Digest, _ = link.SumOf(h.Cluster, &lists.all, lists.undecided, h.Current.Inventory.Name, nil)
	}
	return link
}

// Ending is those of some commands that end late lists.
type Ending struct {
	// Large says that they are worth their seals, and Missed that all are of missed windows.
	Large, Missed bool
	store         *Store
	lists         []*Late
}

// Ending picks them out.
func (s *Store) Ending(commands []Command) Ending {
	head, e := s.Head(), Ending{store: s, Missed: true}
	for _, command := range commands {
		if c, is := command.(*Conclude); is && slices.Contains(head.Open, c.Window) && !head.ListFinal(c.Window) {
			_, missed := head.FindMissed(c.Window)
			e.lists, e.Missed = append(e.lists, &c.Late), e.Missed && missed
		}
	}
	names := 0
	for _, l := range e.lists {
		undecided, _ := s.CountUndecided(l.Window) // Applying it gives the error.
		names += undecided
	}
	e.Large = names >= sealFrom
	return e
}

// None reports whether no list ends.
func (e Ending) None() bool { return len(e.lists) == 0 }

// Sealed reports whether the lists have seals, and no other list has ended since they were made.
func (e Ending) Sealed() bool {
	return !slices.ContainsFunc(e.lists, func(l *Late) bool { return l.Seal == nil }) && e.lists[0].Seal.Previous == e.store.Head().LateDigest
}

// Seal gives the lists their seals, which takes as long as hashing them does. It asks often whether to go on, and gives up as soon as
// another list has ended. It reports whether they are Sealed.
func (e Ending) Seal(goOn func() bool) bool {
	h := e.store.Head()
	holds := func() bool { return goOn() && e.store.Head().LateDigest == h.LateDigest }
	for _, l := range e.lists {
		l.Seal = nil
	}
	previous := h.LateDigest
	for _, l := range e.lists {
		lists, err := view(e.store, func(r raftlog.Reader) (lateLists, error) { return l.read(h, r) })
		if err != nil {
			return false
		}
		link := l.unsealed(h, previous, lists)
		digest, whole := link.SumOf(h.Cluster, &lists.all, lists.undecided, h.Current.Inventory.Name, holds)
		if !whole {
			return false
		}
		l.Seal, previous = &LateSeal{Previous: previous, Alerts: lists.all.Len(), Digest: digest}, digest
	}
	return e.Sealed()
}
