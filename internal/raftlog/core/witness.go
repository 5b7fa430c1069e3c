package core

import "time"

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
// A run that an operator vouched for may have been heard by one voter fewer, and so by no witness. Either of two things rules one out:
//
//   - The stop was brief. Such a run takes part only VouchWait after its start, which is longer.
//   - Enough disks lack its fence, which took a majority two terms past this disk's.
//
// lab/recovery checks every state of a model of this.

const (
	// renewWatch is how often a witness has each voter show that it still runs.
	renewWatch = 5 * time.Second
	// briefStop allows for a stop of 30 s, after the oldest such answer.
	briefStop = 30*time.Second + renewWatch
	// VouchWait is how long a run must have lasted before a vouch lets it take part unheard by any witness.
	VouchWait = briefStop + 5*time.Second
)

// watch is what a node can testify about one voter.
type watch struct {
	// nonce is drawn after each first poll by a new run, so the run that answers it has outlived those.
	nonce uint64
	drawn time.Time
	// run has answered, from a disk that was not suspect, under the membership of that index. It still ran at the time alive.
	run, membership uint64
	alive           time.Time
	// heir is the latest other run to have polled since. If there was more than one, run is 0.
	heir uint64
	// brief says that heir first polled within briefStop of alive.
	brief bool
}

// since takes the longer of two readings: the monotonic clock stops while a machine is suspended, and the other can be set back.
func (n *Node) since(then time.Time) time.Duration {
	now := n.cfg.Now()
	return max(now.Sub(then), now.Round(0).Sub(then.Round(0)))
}

// tickWatches asks each voter whose present run has not answered lately.
func (n *Node) tickWatches() {
	if n.now%restTicks != 0 {
		return
	}
	membership := n.log.committedMembership()
	for _, id := range membership.Voters() {
		w := n.watches[id]
		known := w.run != 0 && w.heir == 0 && w.membership == membership.Index
		if id == n.cfg.ID || known && n.since(w.alive) < renewWatch {
			continue
		}
		if w.nonce == 0 {
			w.nonce, w.drawn = n.nonce(), n.cfg.Now()
			n.watches[id] = w
		}
		n.send(Message{To: id, Poll: &Poll{Nonce: w.nonce, Renews: known}})
	}
}

// notePoll takes the start of the run that has polled. Builds that do not name theirs give 0.
func (n *Node) notePoll(from, start uint64) {
	switch w := n.watches[from]; {
	case start == 0 || w.heir != 0 && start != w.heir && start != w.run:
		n.watches[from] = watch{heir: start}
	case w.heir == 0 && start != w.run:
		n.watches[from] = watch{run: w.run, membership: w.membership, heir: start, brief: n.since(w.alive) < briefStop}
	}
}

// receiveRenewal takes such a poll, or its answer. Any other poll holds up the log until the disk
// has synced, so one every few seconds would keep a slow disk's readers waiting for good.
func (n *Node) receiveRenewal(m Message) {
	if m.Poll != nil {
		n.notePoll(m.From, m.Poll.Start)
		n.send(Message{To: m.From, Answer: &Answer{
			Nonce: m.Poll.Nonce, Start: n.start, Renews: true, Suspect: n.suspect(), Membership: Membership{Index: n.log.committedMembership().Index},
		}})
		return
	}
	w, a := n.watches[m.From], m.Answer
	switch {
	case m.Lineage != n.log.head.Lineage || w.nonce == 0 || a.Nonce != w.nonce || a.Suspect:
	case a.Start == w.run && a.Membership.Index == w.membership:
		n.noteAnswer(m.From, a)
	default: // A whole poll follows.
		n.watches[m.From] = watch{}
	}
}

func (n *Node) noteAnswer(from uint64, a *Answer) {
	if w := n.watches[from]; w.nonce != 0 && a.Nonce == w.nonce && !a.Suspect {
		n.watches[from] = watch{run: a.Start, membership: a.Membership.Index, alive: w.drawn}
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

// proof counts the other voters' answers to one round.
type proof struct {
	// witnesses testify for this disk's last run, and brief counts those of them that know the stop to have been brief.
	witnesses, brief int
	// These do not testify, and lack the fence of any run that came in between. A suspect may have forgotten it.
	trusted, suspects int
}

func (g *guard) proof() (p proof) {
	for _, id := range g.membership.Voters() {
		a, answered := g.answers[id]
		switch {
		case !answered || id == g.n.cfg.ID || a.Membership.Index != g.membership.Index:
		case a.Previous == g.n.cfg.Previous:
			p.witnesses++
			if a.Brief {
				p.brief++
			}
		case a.Term >= g.firstTerm+2:
		case a.Suspect:
			p.suspects++
		default:
			p.trusted++
		}
	}
	return p
}

// witnessed says that the answers to this round complete the proof.
func (g *guard) witnessed() bool {
	if g.n.cfg.Previous == 0 || g.superseded() {
		return false
	}
	p, m := g.proof(), g.membership
	mayBeLost := max(m.minority(), 1)
	heard := p.witnesses+p.trusted+p.suspects >= m.majority()
	// If a run came in between, this disk is one of the lost ones.
	neverFenced := p.witnesses + p.trusted + max(0, p.suspects-(mayBeLost-1))
	noVouch := neverFenced > len(m.Voters())-m.majority() || m.timesVouches() && p.brief >= mayBeLost
	return heard && p.witnesses >= mayBeLost && noVouch
}

// timesVouches says that a start can rest on the brevity of its stop. With under five voters, it must hear them all anyway.
func (m Membership) timesVouches() bool { return m.minority() >= 2 }

// tooYoungToVouchFor says that this run could escape the witnesses, and still fits into a brief stop.
func (g *guard) tooYoungToVouchFor(t tally) bool {
	unheard := len(g.membership.Voters()) - t.answered
	return g.membership.timesVouches() && unheard >= g.membership.minority() && g.n.now < int(VouchWait/TickInterval)
}
