package core

import (
	"maps"
	"slices"
)

// survey decides when a disk with a corrupt block may be given up. Until then
// the replica carries on: its log in memory is sound, and the rest of its disk
// may be the best copy left.
type survey struct {
	nonce   uint64
	answers map[uint64]Answer
	// overtaken says that a replica with a lower id has polled about damage of
	// its own. It may count on this disk, whatever it answered earlier.
	overtaken bool
	// awaited are those that answered the round before. A round is weighed the moment
	// that they all have answered it, so that a disk is never given up on old news.
	awaited []uint64
	givenUp bool
}

const surveyTicks = 50

// Damaged reports that the disk has a corrupt block.
func (n *Node) Damaged() {
	if n.survey == nil {
		n.survey = &survey{}
	}
}

func (n *Node) tickSurvey() {
	if n.now%surveyTicks != 0 || n.survey.givenUp {
		return
	}
	n.survey = &survey{nonce: n.nonce(), answers: map[uint64]Answer{}, awaited: slices.Collect(maps.Keys(n.survey.answers))}
	for _, id := range n.log.head.Membership.Voters() {
		if id != n.cfg.ID {
			n.send(Message{To: id, Poll: &Poll{Nonce: n.survey.nonce, Damaged: true}})
		}
	}
	if slices.Equal(n.log.head.Membership.Voters(), []uint64{n.cfg.ID}) { // No answer will come.
		n.weighSurvey()
	}
}

func (n *Node) receiveSurvey(m Message) {
	s := n.survey
	if m.Answer.Nonce != s.nonce || m.Lineage != n.log.head.Lineage {
		return
	}
	s.answers[m.From] = *m.Answer
	silent := func(id uint64) bool { _, answered := s.answers[id]; return !answered }
	if len(s.awaited) > 0 && !slices.ContainsFunc(s.awaited, silent) {
		n.weighSurvey()
	}
}

// weighSurvey gives up the disk if a majority stands without it, one of them is
// undamaged, and no damaged replica with a lower id should go first.
func (n *Node) weighSurvey() {
	membership, answers := n.log.head.Membership, maps.Clone(n.survey.answers)
	allUp := len(answers) >= len(membership.Voters())-1
	// One that is recovering gives no copy. It may have given up its disk before the others met their own damage.
	maps.DeleteFunc(answers, func(_ uint64, a Answer) bool { return a.Suspect })
	sound := slices.DeleteFunc(membership.Voters(), func(id uint64) bool {
		a, ok := answers[id]
		return !ok || a.Damaged
	})
	if n.HandOverTo(slices.Clone(sound)) {
		return // A damaged leader cannot give anyone a whole copy.
	}
	n.out.Salvage = len(sound) == 0 && allUp
	first := !n.survey.overtaken && !slices.ContainsFunc(membership.Voters(), func(id uint64) bool { return id < n.cfg.ID && answers[id].Damaged })
	if first && len(sound) > 0 && len(answers) >= membership.majority() {
		n.out.Discard, n.survey.givenUp = true, true
	}
}
