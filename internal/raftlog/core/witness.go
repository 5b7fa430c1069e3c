package core

// A start can do without the guard's fence, and so without an election, if it proves that its disk has lost nothing.
// The proof has two halves:
//
//   - The driver knows, from the machine's memory, that the disk holds all that one earlier run stored: Config.Previous.
//   - Witnesses know that no other run came in between, as one could have on another machine.
//
// A witness has run without a break since that earlier run answered it, and has been polled by no run since but this one.
// Every run is heard by a majority of the voters besides itself before it takes part. So among as many witnesses
// as there may be lost disks, one would have heard a run that came in between.
//
// A run that an operator vouched for may have been heard by one voter fewer, and so by no witness. But its fence took those voters
// two terms past this disk's, and every majority of the others has one of them. So an answer from such a term counts only if it testifies,
// as does one from a disk that may have forgotten such a term.

// watch is what a node can testify about one voter.
type watch struct {
	// nonce is drawn after each first poll by a new run, so the run that answers it has outlived those.
	nonce uint64
	// run has answered, from a disk that was not suspect, under the membership of that index.
	run, membership uint64
	// heir is the latest other run to have polled since. If there was more than one, run is 0.
	heir uint64
}

// tickWatches asks each voter whose present run has yet to answer.
func (n *Node) tickWatches() {
	if n.now%restTicks != 0 {
		return
	}
	membership := n.log.committedMembership()
	for _, id := range membership.Voters() {
		w := n.watches[id]
		if id == n.cfg.ID || w.run != 0 && w.heir == 0 && w.membership == membership.Index {
			continue
		}
		if w.nonce == 0 {
			w.nonce = n.nonce()
			n.watches[id] = w
		}
		n.send(Message{To: id, Poll: &Poll{Nonce: w.nonce}})
	}
}

// notePoll takes the start of the run that has polled. Builds that do not name theirs give 0.
func (n *Node) notePoll(from, start uint64) {
	switch w := n.watches[from]; {
	case start == 0 || w.heir != 0 && start != w.heir && start != w.run:
		n.watches[from] = watch{heir: start}
	case w.heir == 0 && start != w.run:
		n.watches[from] = watch{run: w.run, membership: w.membership, heir: start}
	}
}

func (n *Node) noteAnswer(from uint64, a *Answer) {
	if nonce := n.watches[from].nonce; nonce != 0 && a.Nonce == nonce && !a.Suspect {
		n.watches[from] = watch{run: a.Start, membership: a.Membership.Index}
	}
}

// testimony returns the run that came straight before the one that polls, or 0 if this node cannot tell.
func (n *Node) testimony(poll Message) uint64 {
	w := n.watches[poll.From]
	if w.heir == 0 || w.heir != poll.Poll.Start || w.membership != poll.Poll.Membership.Index {
		return 0
	}
	return w.run
}

// witnessed says that the answers to this round complete the proof.
func (g *guard) witnessed() bool {
	previous, witnesses, unfenced := g.n.cfg.Previous, 0, 0
	for _, id := range g.membership.Voters() {
		if a, ok := g.answers[id]; ok && id != g.n.cfg.ID && a.Membership.Index == g.membership.Index {
			if a.Previous == previous {
				witnesses++
			} else if a.Term < g.firstTerm+2 && (a.Remembers || !a.Suspect) {
				unfenced++
			}
		}
	}
	return previous != 0 && !g.superseded() && witnesses+unfenced >= g.membership.majority() && witnesses >= max(g.membership.minority(), 1)
}
