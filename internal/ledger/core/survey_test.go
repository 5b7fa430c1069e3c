package core

import "testing"

func TestDamagedReplicaGivesWayToOneThatWasSoundWhenAsked(t *testing.T) {
	for _, asked := range []bool{false, true} {
		s := following(t)
		s.cfg.ID = 3 // Only the survey runs from here on.
		s.Damaged()
		s.tickSurvey()
		s.settle()
		s.answer(Answer{Last: peerLog}, 2, 4, 5)
		if asked {
			s.Receive(Message{From: 2, Poll: &Poll{Nonce: 1, Damaged: true}})
		}
		if s.tickSurvey(); s.Drain().Discard == asked {
			t.Errorf("member 2 has reported damage: %v; and the disk is given up: %v", asked, asked)
		}
	}
}
