package main

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

const (
	maxNodes     = 5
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
	// changed says that the round counts by the roster after the change.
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

func (n node) pack() uint64 {
	return uint64(n.term) | uint64(n.log)<<8 | uint64(n.restart)<<16 | uint64(n.promised)<<24 |
		uint64(n.answered)<<32 | uint64(n.late)<<40 | bit(n.voted)<<48 | bit(n.changing)<<49
}

var seed = maphash.MakeSeed()

// fingerprint is the same for all orders of the nodes. Among 10^8 states, the
// chance that any two share one is about 1 in 4,000, and each run draws anew.
func (s *state) fingerprint() uint64 {
	var key [maxNodes + maxRestarts + 2]uint64
	for i, n := range s.nodes {
		key[i] = n.pack()
	}
	slices.Sort(key[:maxNodes])
	for i, r := range s.restarts {
		key[maxNodes+i] = uint64(r.stage) | uint64(r.raise)<<8 | uint64(r.highest)<<16 | uint64(r.suspects)<<24 |
			uint64(r.floor)<<32 | bit(r.lost)<<40 | bit(r.changed)<<41 | uint64(r.owed)<<48
	}
	for _, c := range s.campaigns {
		key[len(key)-2] = key[len(key)-2]<<16 | uint64(c.phase) | uint64(c.term)<<4 | uint64(c.log)<<8
	}
	key[len(key)-1] = uint64(s.terms) | uint64(s.begun)<<16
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
	if s.campaigns[0].phase == committed && m.majority(s, func(n node) bool { return s.wouldVoteFor(n, 0) }) {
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
