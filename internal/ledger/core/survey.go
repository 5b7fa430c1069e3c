package core

import "slices"

// survey decides when a disk with a corrupt block may be given up. Until then
// the replica carries on: its log in memory is sound, and the rest of its disk
// may be the best copy left.
type survey struct {
	nonce   uint64
	answers map[uint64]Answer
	// overtaken says that a replica with a lower id has polled about damage of
	// its own. It may count on this disk, whatever it answered earlier.
	overtaken bool
}

const surveyTicks = 50

// Damaged reports that the disk has a corrupt block.
func (n *Node) Damaged() {
	if n.survey == nil {
		n.survey = &survey{}
	}
}

func (n *Node) tickSurvey() {
	if n.now%surveyTicks != 0 {
		return
	}
	n.weighSurvey()
	n.survey = &survey{nonce: n.nonce(), answers: map[uint64]Answer{}}
	for _, id := range n.log.head.Roster.Voters() {
		if id != n.cfg.ID {
			n.send(Message{To: id, Poll: &Poll{Nonce: n.survey.nonce, Damaged: true}})
		}
	}
}

func (n *Node) receiveSurvey(m Message) {
	if m.Answer.Nonce == n.survey.nonce && m.Lineage == n.log.head.Lineage && !m.Answer.Suspect {
		n.survey.answers[m.From] = *m.Answer
	}
}

// weighSurvey gives up the disk if a majority stands without it, one of them is
// undamaged, and no damaged replica with a lower id should go first.
func (n *Node) weighSurvey() {
	roster, answers := n.log.head.Roster, n.survey.answers
	sound := slices.DeleteFunc(roster.Voters(), func(id uint64) bool {
		a, ok := answers[id]
		return !ok || a.Damaged
	})
	if n.handOverTo(slices.Clone(sound)) {
		return // A damaged leader cannot give anyone a whole copy.
	}
	first := !n.survey.overtaken && !slices.ContainsFunc(roster.Voters(), func(id uint64) bool { return id < n.cfg.ID && answers[id].Damaged })
	if first && len(sound) > 0 && len(answers) >= roster.majority() {
		n.out.Discard = true
	}
}
