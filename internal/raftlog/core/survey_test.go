package core

import "testing"

// surveying returns a damaged member 3 that has heard from 2, 4 and 5, and has just polled again.
func surveying(t *testing.T) *scripted {
	s := following(t)
	s.cfg.ID = 3 // Only the survey runs from here on.
	s.Damaged()
	s.nextRound()
	s.answer(Answer{Last: peerLog}, 2, 4, 5)
	s.nextRound()
	return s
}

func (s *scripted) nextRound() {
	s.tickSurvey()
	s.settle()
}

func TestDiskIsGivenUpOnlyOnFreshAnswers(t *testing.T) {
	s := surveying(t)
	s.answer(Answer{Last: peerLog}, 2, 4)
	if s.nextRound(); s.discarded {
		t.Fatal("it counted on a voter that had fallen silent")
	}
	if s.answer(Answer{Last: peerLog}, 5, 2, 4); !s.discarded {
		t.Fatal("it kept its disk although a majority stands without it")
	}
	s.Receive(Message{From: 2, Poll: &Poll{Nonce: 1, Damaged: true}})
	if s.settle(); !s.sent[len(s.sent)-1].Answer.Suspect {
		t.Fatal("it let another count on the disk that it had given up")
	}
}

func TestDamagedReplicaGivesWayToOneThatWasSoundWhenAsked(t *testing.T) {
	s := surveying(t)
	s.answer(Answer{Last: peerLog}, 2, 4)
	s.Receive(Message{From: 2, Poll: &Poll{Nonce: 1, Damaged: true}})
	if s.answer(Answer{Last: peerLog}, 5); s.discarded {
		t.Fatal("both gave up their disks")
	}
}
