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

// link returns a Late's final list, which follows some digest.
func (l *Late) link(h *Head, previous wire.Digest, lists lateLists) lateLink {
	link := lateLink{nowMS: l.NowMS, follows: h.LateLast, packed: lists.all.Packed, LateList: wire.LateList{
		Window: l.Window, Complete: l.Complete, Previous: previous, Status: label(h.Schedule, l.Window, l.NowMS, l.Deferred),
	}}
	if seal := l.Seal; seal != nil && seal.Previous == previous && seal.Alerts == lists.all.Len() {
		link.Digest = seal.Digest
	} else {
		link.Digest = link.SumOf(h.Cluster, &lists.all, lists.undecided, h.Current.Inventory.Name)
	}
	return link
}

// SealLists gives their seals to those of some commands that end late lists, if any of those is large. It takes as long as hashing them does.
func (s *Store) SealLists(commands []Command) {
	const tries = 3 // Another list may end meanwhile.
	for range tries {
		head := s.Head()
		var ending []*Late
		for _, command := range commands {
			if e, is := command.(*Conclude); is && slices.Contains(head.Open, e.Window) && !head.ListFinal(e.Window) {
				ending = append(ending, &e.Late)
			}
		}
		if len(ending) == 0 {
			return
		}
		// After a failure the commands are applied without seals, and give the same refusal or need no read here.
		if err := s.read(func(r raftlog.Reader) error { return sealLists(head, r, ending) }); err != nil || s.Head().LateDigest == head.LateDigest {
			return
		}
	}
}

func sealLists(h *Head, r raftlog.Reader, ending []*Late) error {
	names := 0
	for _, l := range ending {
		undecided, err := countUndecided(r, l.Window)
		if names += undecided; err != nil {
			return err
		}
	}
	for previous := h.LateDigest; names >= sealFrom && len(ending) > 0; ending = ending[1:] {
		l := ending[0]
		lists, err := l.read(h, r)
		if err != nil {
			return err
		}
		l.Seal = &LateSeal{Previous: previous, Alerts: lists.all.Len(), Digest: l.link(h, previous, lists).Digest}
		previous = l.Seal.Digest
	}
	return nil
}
