package main

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

const (
	maxNodes     = 6
	maxCampaigns = 4
	maxRestarts  = 3
)

// A log is the set of campaigns whose one entry it holds.
type log uint8

// node is a replica. Nothing refers to a node by its position, so states that
// differ only in the order of their nodes are the same state.
type node struct {
	term  uint8
	voted bool
	log   log
	// restart is 1 + the restart that it is recovering from, or 0.
	restart uint8
	// promised has a bit for each campaign that holds this node's pre-vote, vote
	// or acknowledgement, and answered one for each restart that holds its answer.
	// They are with the receiver or on their way, so losing a disk leaves them.
	promised, answered uint8
	// late has a bit for each restart whose round began before this node's own start.
	late uint8
	// changing marks the node that the change of members adds or removes.
	changing bool
}

type phase uint8

const (
	unused phase = iota
	preVoting
	voting
	leading
	committed
)

// campaign is a candidate, and then a leader. It outlives the node that began
// it, which covers paused nodes and requests that are delayed for any time.
type campaign struct {
	phase phase
	term  uint8
	log   log
}

type stage uint8

const (
	idle stage = iota
	listen
	level
	fence
	catchUp
)

// restart is one node's guard.
type restart struct {
	stage stage
	// lost says that the disk was wiped. A wiped disk passes for an intact one.
	lost bool
	// changed says that the round counts by the membership after the change.
	changed  bool
	raise    uint8
	highest  uint8
	suspects uint8
	floor    log
	// owed is the term that a wiped disk held. Only the lemmas use it.
	owed uint8
}

type state struct {
	nodes     [maxNodes]node
	campaigns [maxCampaigns]campaign
	restarts  [maxRestarts]restart
	// terms has a bit for each term that a message may still carry.
	terms uint16
	begun uint8
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// pack encodes a node, with the first two restarts' places swapped if need be.
func (n node) pack(swap bool) uint32 {
	if swap {
		order := [...]uint8{0, 2, 1, 3, 4, 6, 5, 7}
		n.restart, n.answered, n.late = order[n.restart], order[n.answered], order[n.late]
	}
	return uint32(n.term) | uint32(n.log)<<4 | uint32(n.restart)<<8 | uint32(n.promised)<<12 |
		uint32(n.answered)<<16 | uint32(n.late)<<20 | uint32(bit(n.voted))<<24 | uint32(bit(n.changing))<<25
}

func (r restart) pack() uint32 {
	return uint32(r.stage) | uint32(r.raise)<<4 | uint32(r.highest)<<8 | uint32(r.suspects)<<12 |
		uint32(r.floor)<<16 | uint32(r.owed)<<20 | uint32(bit(r.lost))<<24 | uint32(bit(r.changed))<<25
}

var seed = maphash.MakeSeed()

// fingerprint is the same for all orders of the nodes, and of two restarts. Among 10^8
// states, the chance that any two share one is about 1 in 4,000, and each run draws anew.
func (s *state) fingerprint() uint64 {
	var key struct {
		nodes     [maxNodes]uint32
		restarts  [maxRestarts]uint32
		rest      uint32
		campaigns [maxCampaigns]uint16
	}
	for i, r := range s.restarts {
		key.restarts[i] = r.pack()
	}
	swap := key.restarts[0] < key.restarts[1]
	if swap {
		key.restarts[0], key.restarts[1] = key.restarts[1], key.restarts[0]
	}
	for i, n := range s.nodes {
		key.nodes[i] = n.pack(swap)
	}
	slices.Sort(key.nodes[:])
	for i, c := range s.campaigns {
		key.campaigns[i] = uint16(c.phase) | uint16(c.term)<<4 | uint16(c.log)<<8
	}
	key.rest = uint32(s.terms) | uint32(s.begun)<<16
	return maphash.Comparable(seed, key)
}

// lastTerm orders logs, since each leader writes one entry.
func (s *state) lastTerm(l log) (term uint8) {
	for k, c := range s.campaigns {
		if l&(1<<k) != 0 {
			term = max(term, c.term)
		}
	}
	return term
}

// take copies a log's entries up to a term. As in Raft, what follows them stays unless it conflicts.
func (s *state) take(n *node, from log, through uint8) {
	for k, c := range s.campaigns {
		if c.term > through {
			from &^= 1 << k
		}
	}
	if n.log&from != from {
		n.log = from
	}
	n.raise(s.lastTerm(from))
}

// broken says what promise the state breaks, if any.
func (s *state) broken() string {
	for k, c := range s.campaigns {
		for j, other := range s.campaigns {
			switch {
			case j == k || c.phase < leading || other.phase < leading:
			case c.term == other.term:
				return "a term has two leaders"
			case c.phase == committed && other.term > c.term && other.log&(1<<k) == 0:
				return "a leader lacks a committed entry"
			}
		}
	}
	return ""
}

// brokenLemma says which of the claims behind the promises the state breaks. They
// fail without a further election, so they can be checked with more restarts.
func (m *model) brokenLemma(s *state) string {
	if s.campaigns[0].phase == committed && m.majority(s, func(n node) bool { return m.wouldVoteFor(s, n, 0) }) {
		return "a majority would vote for a log that lacks a committed entry"
	}
	for _, r := range s.restarts {
		if r.stage == fence && r.raise < r.owed {
			return "a fence is below a term that the lost disk held"
		}
	}
	return ""
}

func (m *model) verdict(s *state) string {
	if m.lemmas {
		return cmp.Or(s.broken(), m.brokenLemma(s))
	}
	return s.broken()
}

func (s *state) describe(nodes int) string {
	var text strings.Builder
	for _, n := range s.nodes[:nodes] {
		doing := [...]string{"", " listen", " level", " fence", " catch up"}[s.guardOf(n).stage]
		fmt.Fprintf(&text, "[t%d log %04b%s] ", n.term, n.log, doing)
	}
	for _, c := range s.campaigns {
		if c.phase != unused {
			fmt.Fprintf(&text, "t%d:%s ", c.term, [...]string{"", "pre-voting", "voting", "leading", "committed"}[c.phase])
		}
	}
	return text.String()
}

func (s *state) guardOf(n node) restart {
	if n.restart == 0 {
		return restart{}
	}
	return s.restarts[n.restart-1]
}
