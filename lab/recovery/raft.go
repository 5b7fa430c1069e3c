package main

import "iter"

// initial has a leader in term 1, whose entry nobody has acknowledged yet. If
// the members change, that entry is the change.
func (m *model) initial() state {
	s := state{terms: 1 << 1}
	for i := range m.nodes {
		s.nodes[i] = node{term: 1}
	}
	s.nodes[0].changing = m.change != 0
	s.campaigns[0] = campaign{phase: leading, term: 1, log: 1}
	return s
}

// votes says whether a node is a voter before the change, or after it.
func (m *model) votes(n node, changed bool) bool { return !n.changing || changed == (m.change > 0) }

func (m *model) voters(changed bool) int {
	if m.votes(node{changing: m.change != 0}, changed) {
		return m.nodes
	}
	return m.nodes - 1
}

// memberships lists those that anyone may count by. A node may apply a change any
// time after it is committed, or never.
func (m *model) memberships(s *state) []bool {
	both := []bool{false, true}
	if m.change != 0 && s.campaigns[0].phase == committed {
		return both
	}
	return both[:1]
}

func (m *model) majority(s *state, holds func(node) bool) bool {
	for _, changed := range m.memberships(s) {
		count := 0
		for _, n := range s.nodes[:m.nodes] {
			if m.votes(n, changed) && holds(n) {
				count++
			}
		}
		if count > m.voters(changed)/2 {
			return true
		}
	}
	return false
}

func (n *node) raise(term uint8) {
	if term > n.term {
		n.term, n.voted = term, false
	}
}

// inRaft says that the guard lets Raft's messages through.
func (m *model) inRaft(s *state, n node) bool {
	return n.restart == 0 || m.byFloor && s.guardOf(n).stage == catchUp
}

func (m *model) wouldVoteFor(s *state, n node, l log) bool {
	return m.inRaft(s, n) && s.lastTerm(l) >= max(s.lastTerm(n.log), s.lastTerm(s.guardOf(n).floor))
}

// termsFrom lists a node's own term, and each higher one that a late message
// could bring it. Such a move is made only just before a step that it bears on,
// which loses no behaviour and saves most of the states.
func (s *state) termsFrom(own uint8) iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for term := own; term < 16; term++ {
			if (term == own || s.terms&(1<<term) != 0) && !yield(term) {
				return
			}
		}
	}
}

// raftSteps emits every state that one step of node i in Raft leads to.
func (m *model) raftSteps(s *state, i int, emit func(state)) {
	n := s.nodes[i]
	for k := range m.campaigns + 1 {
		if s.campaigns[k].phase == unused {
			m.stand(s, i, k, emit)
			return
		}
		if n.promised&(1<<k) == 0 && m.inRaft(s, n) {
			m.promise(*s, i, k, emit)
		}
	}
}

func (m *model) stand(s *state, i, k int, emit func(state)) {
	for term := range s.termsFrom(s.nodes[i].term) {
		if s.nodes[i].restart == 0 && term < m.maxTerm {
			next := *s
			next.nodes[i].raise(term)
			next.campaigns[k] = campaign{phase: preVoting, term: term + 1, log: s.nodes[i].log}
			emit(next)
		}
	}
}

// takeParts emits the states in which node i has only the start of a log: a first
// stretch of entries, or a snapshot, which ends at a committed one.
func (s *state) takeParts(i int, from log, emit func(state)) {
	for k, c := range s.campaigns {
		if from&(1<<k) != 0 && c.term < s.lastTerm(from) {
			next := *s
			next.take(&next.nodes[i], from, c.term)
			next.checkCaughtUp(&next.nodes[i])
			emit(next)
		}
	}
}

// promise has node i answer what campaign k asks now, if it agrees.
func (m *model) promise(s state, i, k int, emit func(state)) {
	n, c := &s.nodes[i], &s.campaigns[k]
	if c.phase != preVoting {
		n.raise(c.term)
	} else if !m.plainPreVote {
		n.raise(c.term - 1)
	}
	switch {
	case c.phase == preVoting && n.term < c.term && m.wouldVoteFor(&s, *n, c.log):
	case c.phase == voting && n.term == c.term && !n.voted && m.wouldVoteFor(&s, *n, c.log):
		n.voted = true
	case c.phase >= leading && n.term == c.term:
		s.takeParts(i, c.log, emit)
		n.log = c.log
		s.checkCaughtUp(n)
	default:
		return
	}
	if c.phase != committed {
		n.promised |= 1 << k
	}
	if !m.majority(&s, func(n node) bool { return n.promised&(1<<k) != 0 }) {
		emit(s)
		return
	}
	for j := range s.nodes {
		s.nodes[j].promised &^= 1 << k
	}
	s.terms |= 1 << c.term
	if c.phase++; c.phase == leading {
		c.log |= 1 << k
	}
	emit(s)
	// A candidacy that wins no vote leaves only its term, and uses up no campaign.
	if c.phase == voting && (k == m.campaigns || s.campaigns[k+1].phase == unused) {
		*c = campaign{}
		emit(s)
	}
}
