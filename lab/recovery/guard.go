package main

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
		emit(next)
	}
	if lost < (min(m.voters(false), m.voters(true))-1)/2 {
		if m.lemmas {
			next.restarts[slot].owed = max(old.owed, n.term)
		}
		n.term, n.voted, n.log = 1, false, 0
		next.restarts[slot].lost = m.fenceGap > 0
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
	if s.inRaft(s.nodes[i]) {
		return
	}
	r := int(s.nodes[i].restart - 1)
	again := len(m.rosters(s)) > 1 && !s.restarts[r].changed
	for j, peer := range s.nodes[:m.nodes] {
		switch {
		case peer.late&(1<<r) != 0 && peer.restart != 0:
			again = true
		case peer.answered&(1<<r) != 0:
		case s.restarts[r].stage == listen:
			for term := range s.termsFrom(peer.term) {
				m.answer(*s, i, j, term, emit)
			}
		default:
			m.answer(*s, i, j, s.restarts[r].raise, emit)
		}
	}
	for _, changed := range m.rosters(s) {
		if again { // The round begins anew.
			next := *s
			next.forgetAnswers(r)
			next.restarts[r].floor, next.restarts[r].changed = 0, changed
			emit(next)
		}
	}
}

// answer has node j reach a term, and then answer node i's round.
func (m *model) answer(s state, i, j int, term uint8, emit func(state)) {
	self, peer := &s.nodes[i], &s.nodes[j]
	r := int(self.restart - 1)
	g := &s.restarts[r]
	peer.raise(term)
	peer.answered |= 1 << r
	if g.stage == listen {
		g.highest = max(g.highest, peer.term)
	}
	if m.votes(*peer, g.changed) {
		g.suspects += uint8(bit(peer.restart != 0))
		if g.stage == fence && s.lastTerm(peer.log) > s.lastTerm(g.floor) {
			g.floor = peer.log
		}
	}
	if self.answered&(1<<r) != 0 && m.quorate(&s, r) {
		m.advance(&s, self)
	}
	emit(s)
}

func (m *model) quorate(s *state, r int) bool {
	g, answers := s.restarts[r], 0
	for _, n := range s.nodes[:m.nodes] {
		answers += int(bit(n.answered&(1<<r) != 0 && m.votes(n, g.changed)))
	}
	voters := m.voters(g.changed)
	return answers >= voters/2+1+min(int(g.suspects), (voters-1)/2, m.maxExtra)
}

func (m *model) advance(s *state, self *node) {
	r := int(self.restart - 1)
	g := &s.restarts[r]
	if g.stage == listen {
		if g.raise = g.highest; m.skipLevel {
			g.stage = level
		}
	}
	if g.stage++; g.stage == fence {
		g.raise += m.fenceGap
		s.terms |= 1 << g.raise
	}
	s.forgetAnswers(r)
	s.checkCaughtUp(self)
}
