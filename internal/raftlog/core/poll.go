package core

// Poll asks a replica what its disk holds.
type Poll struct {
	// Nonce names the round, so that a late answer to another is not counted.
	Nonce uint64 `json:"nonce"`
	// Start is the sender's, as in Answer.
	Start uint64 `json:"start,omitempty"`
	// Raise is a term that the replica must durably reach before it answers.
	Raise uint64 `json:"raise,omitempty"`
	// After, if not 0, asks for the entries that follow that index.
	After uint64 `json:"after,omitempty"`
	// Renews asks only whether the run that last answered is still there. That needs no word from its disk.
	Renews bool `json:"renews,omitempty"`
	// Damaged says that the sender asks in order to give up its disk.
	Damaged bool `json:"damaged,omitempty"`
	// Voucher passes on an operator's word.
	Voucher Voucher `json:"voucher,omitempty"`
	// Membership is the latest that the sender knows to be committed.
	Membership Membership `json:"roster,omitzero"`
}

// Voucher names the replicas that an operator has vouched for, each with its
// Start, so that it cannot cover a disk that is swapped later. It is immutable.
type Voucher map[uint64]uint64

// Answer describes a disk. It tells only of what is durable.
type Answer struct {
	Nonce uint64 `json:"nonce"`
	// Start tells this run of the replica from every other.
	Start uint64 `json:"start"`
	// Renews says that it answers such a poll. It then has only Nonce, Start, Suspect and the index of the Membership.
	Renews bool   `json:"renews,omitempty"`
	Term   uint64 `json:"term"`
	// Previous, if not 0, is the Start of the run that came straight before the one that polled.
	Previous uint64 `json:"previous,omitempty"`
	// Brief says that under briefStop passed between those two runs.
	Brief bool `json:"brief,omitempty"`
	// Last ends the log. It is zero if the disk is empty.
	Last Point `json:"last"`
	// Membership is the latest that the replica knows to be committed.
	Membership Membership `json:"roster"`
	Origin     Origin     `json:"origin,omitzero"`
	// Remembered is what a suspect replica keeps apart from its disk.
	Remembered Remembered `json:"remembered,omitzero"`
	// Suspect says that the disk may lack something that it once held.
	Suspect bool `json:"suspect,omitempty"`
	Damaged bool `json:"damaged,omitempty"`
	// Busy says that the replica leads, and would rather not be deposed just now.
	Busy bool `json:"busy,omitempty"`
	// Stretch holds the first of the entries that the poll asked for.
	Stretch []byte `json:"stretch,omitempty"`
}

func (a Answer) empty() bool { return a.Last.Index == 0 }

// receivePoll queues the answer behind every write so far, its own raise
// included, so that it covers all that the node has acknowledged in earlier terms.
func (n *Node) receivePoll(m Message) {
	n.notePoll(m.From, m.Poll.Start)
	if m.Lineage == n.log.head.Lineage {
		n.learn(m.Poll.Membership)
	}
	if m.Lineage == n.log.head.Lineage || n.log.empty() {
		n.fence(m.Poll.Raise)
		if n.guard != nil && m.Poll.Voucher != nil {
			n.guard.accept(m.Poll.Voucher)
		}
	}
	if n.survey != nil && m.Poll.Damaged && m.From < n.cfg.ID {
		n.survey.overtaken = true
	}
	n.collect()
	n.out.Writes = append(n.out.Writes, Write{polls: []Message{m}})
}

func (n *Node) suspect() bool { return n.guard != nil || n.survey != nil && n.survey.givenUp }

func (n *Node) answer(poll Message) {
	a := &Answer{
		Nonce:      poll.Poll.Nonce,
		Start:      n.start,
		Term:       n.log.hard.GetTerm(),
		Previous:   n.testimony(poll),
		Brief:      n.watches[poll.From].brief,
		Last:       n.log.last(),
		Membership: n.log.committedMembership(),
		Origin:     n.log.head.Origin,
		Suspect:    n.suspect(),
		Damaged:    n.survey != nil,
		Busy:       n.busy && n.leads(),
	}
	if n.guard != nil {
		a.Remembered = n.cfg.Remembered
	}
	if n.guard != nil && n.guard.membership.Index > a.Membership.Index {
		a.Membership = n.guard.membership
	}
	if poll.Poll.After > 0 && poll.Lineage == n.log.head.Lineage {
		a.Stretch = n.stretchAfter(poll.Poll.After)
	}
	n.send(Message{To: poll.From, Answer: a})
}
