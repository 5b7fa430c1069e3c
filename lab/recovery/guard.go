package main

import "slices"

// crash emits the restarts of node i: on its own disk, and on a wiped one if
// those would still be a minority.
func (m *model) crash(s *state, i int, emit func(state)) {
	if int(s.begun) == m.restarts {
		return
	}
	next, old := *s, s.guardOf(s.nodes[i])
	n := &next.nodes[i]
	next.endRestart(n)
	lost, slot := 0, -1
	for r, other := range next.restarts {
		lost += int(bit(other.lost))
		if other.stage == idle && slot < 0 {
			slot = r
		} else if other.stage != idle && other.stage != catchUp && !m.countsLate {
			n.late |= 1 << r
		}
	}
	next.begun++
	if m.fenceGap > 0 {
		n.restart, next.restarts[slot] = uint8(slot+1), restart{stage: listen, lost: old.lost, owed: old.owed}
	}
	if m.cleanRestarts {
		clean := next
		clean.restarts[slot].highest = n.term * uint8(bit(m.fenceGap > 0))
		emit(clean)
	}
	if lost < (min(m.voters(false), m.voters(true))-1)/2 {
		if m.lemmas {
			next.restarts[slot].owed = max(old.owed, n.term)
		}
		n.term, n.voted, n.log = 1, false, 0
		next.restarts[slot].lost, next.restarts[slot].highest = m.fenceGap > 0, uint8(bit(m.fenceGap > 0))
		emit(next)
	}
}

func (s *state) forgetAnswers(r int) {
	for i := range s.nodes {
		s.nodes[i].answered &^= 1 << r
		s.nodes[i].late &^= 1 << r
	}
	s.restarts[r].highest, s.restarts[r].suspects = 0, 0
}

func (s *state) endRestart(n *node) {
	if n.restart != 0 {
		s.forgetAnswers(int(n.restart - 1))
		s.restarts[n.restart-1], n.restart = restart{}, 0
	}
}

func (s *state) checkCaughtUp(n *node) {
	if g := s.guardOf(*n); g.stage == catchUp && s.lastTerm(n.log) >= s.lastTerm(g.floor) {
		s.endRestart(n)
	}
}

// guardSteps emits every state that one step of node i's guard leads to.
func (m *model) guardSteps(s *state, i int, emit func(state)) {
	if s.nodes[i].restart == 0 {
		return
	}
	r := int(s.nodes[i].restart - 1)
	if s.restarts[r].stage == catchUp {
		m.copySteps(s, i, emit)
		m.beginAnew(s, i, emit) // A later fence may lower the floor.
		return
	}
	again := len(m.memberships(s)) > 1 && !s.restarts[r].changed
	for j, peer := range s.nodes[:m.nodes] {
		switch {
		case peer.late&(1<<r) != 0 && peer.restart != 0:
			again = true
		case j != i && peer.answered&(1<<r) == 0 && !slices.Contains(s.nodes[:j], peer):
			m.answer(*s, i, j, emit)
		}
	}
	if again {
		m.beginAnew(s, i, emit)
	}
}

// beginAnew starts node i's last round again, by any membership that it may have heard of.
func (m *model) beginAnew(s *state, i int, emit func(state)) {
	r := int(s.nodes[i].restart - 1)
	for _, changed := range m.memberships(s) {
		next := *s
		g := &next.restarts[r]
		next.forgetAnswers(r)
		if g.stage, g.floor, g.changed = min(g.stage, fence), 0, changed; g.stage == listen {
			g.highest = s.nodes[i].term
		}
		emit(next)
	}
}

// copySteps has node i copy a log that reaches its floor. A reply may be late
// by any time, so that is any such log that there has ever been.
func (m *model) copySteps(s *state, i int, emit func(state)) {
	if m.skipCopy {
		next := *s
		next.endRestart(&next.nodes[i])
		emit(next)
	}
	for _, c := range s.campaigns {
		if !m.byFloor && c.phase >= leading && c.term >= s.lastTerm(s.guardOf(s.nodes[i]).floor) {
			s.takeParts(i, c.log, emit)
			next := *s
			next.take(&next.nodes[i], c.log, c.term)
			next.checkCaughtUp(&next.nodes[i])
			emit(next)
		}
	}
}

// answer has node j answer node i's round. A node answers its own listening
// first and its other rounds last, since a lower term never rules out a step.
func (m *model) answer(s state, i, j int, emit func(state)) {
	self, peer := &s.nodes[i], &s.nodes[j]
	r := int(self.restart - 1)
	g := &s.restarts[r]
	peer.raise(g.raise)
	if g.stage == listen {
		g.highest = max(g.highest, peer.term)
	}
	if m.votes(*peer, g.changed) {
		peer.answered |= 1 << r
		g.suspects += uint8(bit(peer.restart != 0))
		if g.stage == fence && s.lastTerm(peer.log) > s.lastTerm(g.floor) {
			g.floor = peer.log
		}
	}
	if !m.quorate(&s, *self) {
		emit(s)
		return
	}
	if g.stage != listen {
		m.advance(s, i, g.raise, emit)
		return
	}
	for term := range s.termsFrom(g.highest) { // Any peer may just have heard of a higher one.
		m.advance(s, i, term, emit)
	}
}

func (m *model) quorate(s *state, self node) bool {
	g := s.guardOf(self)
	answers := int(bit(m.votes(self, g.changed)))
	suspects := answers + int(g.suspects)
	for _, n := range s.nodes[:m.nodes] {
		answers += int(n.answered >> (self.restart - 1) & 1)
	}
	voters := m.voters(g.changed)
	return answers >= voters/2+1+min(suspects, (voters-1)/2, m.maxExtra)
}

// advance ends node i's round, which heard of a term or moved the quorum to it.
func (m *model) advance(s state, i int, term uint8, emit func(state)) {
	self := &s.nodes[i]
	r := int(self.restart - 1)
	g := &s.restarts[r]
	self.raise(g.raise)
	if g.raise = term; g.stage == listen && m.skipLevel {
		g.stage = level
	}
	if g.stage++; g.stage == fence {
		if g.raise += m.fenceGap; !m.lemmas {
			g.raise = min(g.raise, m.maxTerm+1) // No campaign can tell the terms above its own apart.
		}
		s.terms |= 1 << g.raise
	}
	s.forgetAnswers(r)
	s.checkCaughtUp(self)
	emit(s)
}
