package core

import (
	"testing"
	"time"
)

// story is a simulated cluster in which nothing fails but what a test says.
type story struct{ *world }

func newStory(voters int) story {
	for seed := uint64(0); ; seed++ {
		w := newWorld(seed, noFlaw)
		if len(w.hosts) != voters || len(w.membership.Voters()) != voters {
			continue
		}
		w.remembers, w.calm, w.applyRate = true, true, 0.9
		s := story{w}
		s.run(25 * time.Second)
		return s
	}
}

// run proposes a command each second, and reports whether any was applied.
func (s story) run(d time.Duration) bool {
	before := s.lastApplied
	for range d / TickInterval {
		if s.tick(); s.now%100 == 0 {
			s.propose()
		}
	}
	return s.lastApplied > before
}

// stop ends processes, and leaves their machines up.
func (s story) stop(ids ...uint64) {
	for _, id := range ids {
		h := s.hosts[id-1]
		h.disk.put(h.disk.current(), true)
		h.mark = h.disk.current().mark
		h.crash(never)
	}
}

func (s story) start(ids ...uint64) {
	for _, id := range ids {
		s.hosts[id-1].wakeAt = 0
	}
}

// move starts stopped voters on copies of their disks, and returns what puts them back on the machines that they left.
func (s story) move(ids ...uint64) (goBack func()) {
	left := map[uint64]machine{}
	for _, id := range ids {
		h := s.hosts[id-1]
		left[id], h.run, h.mark = machine{h.disk.current(), h.run, h.mark}, 0, mark{}
	}
	s.start(ids...)
	return func() {
		s.stop(ids...)
		for id, old := range left {
			h := s.hosts[id-1]
			h.disk.put(old.disk, true)
			h.run, h.mark, h.forgetful = old.run, old.mark, true
		}
		s.start(ids...)
	}
}

// pause suspends machines, which then neither tick nor hear anything.
func (s story) pause(ids ...uint64) {
	for _, id := range ids {
		s.hosts[id-1].wakeAt = never
	}
}

func (s story) cutOff(ids ...uint64) {
	for _, id := range ids {
		for _, other := range []uint64{1, 4, 5} {
			s.blocked[[2]uint64{id, other}], s.blocked[[2]uint64{other, id}] = never, never
		}
	}
}

// While 2 and 3 are away, 1 and 4 move, and are vouched for with 5. At their first commit they go back, and 5 stops.
func TestTwoVotersThatGoBackToBeforeAVouchKeepItsWindows(t *testing.T) {
	for name, away := range map[string]func(story, ...uint64){"cut off": story.cutOff, "suspended": story.pause} {
		t.Run(name, func(t *testing.T) {
			s := newStory(5)
			away(s, 2, 3)
			s.stop(1, 4, 5)
			goBack := s.move(1, 4)
			s.start(5)
			s.run(2 * time.Second)
			if err := s.hosts[4].node.Vouch(); err != nil {
				t.Fatal(err)
			}
			for began := s.now; !s.run(time.Second); {
				if timeOf(s.now).Sub(timeOf(began)) > VouchWait+2*time.Second {
					t.Fatal("the vouch has no effect")
				}
			}
			s.run(time.Second)
			s.stop(5)
			goBack()
			s.flights, s.blocked = map[int][]Message{}, map[[2]uint64]int{}
			s.start(2, 3)
			if s.run(10 * time.Second) {
				t.Fatal("they go on without the only voter that has the commit")
			}
			s.start(5)
			s.settle() // The world panics if any entry was lost.
		})
	}
}

func TestTwoBriefStopsBesideADeadVoterNeedNoVouch(t *testing.T) {
	for _, after := range []time.Duration{0, 2 * time.Second, 4 * time.Second, 3 * time.Minute} {
		s := newStory(5)
		s.stop(5)
		s.run(after)
		s.stop(1, 4)
		s.run(29 * time.Second)
		if s.start(1, 4); !s.run(3 * time.Second) {
			t.Errorf("stops that came %v after the death are not witnessed", after)
		}
	}
}

func TestOneBriefStopIsEnoughForTwoRestartsBesideADeadVoter(t *testing.T) {
	s := newStory(5)
	s.stop(4, 5)
	s.run(3 * time.Minute)
	s.stop(1)
	s.run(5 * time.Second)
	if s.start(1, 4); !s.run(5 * time.Second) {
		t.Error("nothing is committed")
	}
}

// The witnesses see the same as in the story of two voters that go back, where the answer must be to wait.
func TestLimitTwoLongStopsBesideADeadVoterNeedAVouch(t *testing.T) {
	s := newStory(5)
	s.stop(1, 4, 5)
	s.run(VouchWait + 5*time.Second)
	if s.start(1, 4); s.run(5 * time.Second) {
		t.Fatal("they take part")
	}
	if err := s.hosts[0].node.Vouch(); err != nil || !s.run(3*time.Second) {
		t.Errorf("a vouch for four voters does not work at once: %v", err)
	}
}

func TestLongStopsAreWitnessedOnceAllAreBack(t *testing.T) {
	for voters, stopped := range map[int][]uint64{3: {1, 2}, 5: {1, 4, 5}} {
		s := newStory(voters)
		s.stop(stopped...)
		s.run(3 * time.Minute)
		before := s.seen.resumptions
		if s.start(stopped...); !s.run(3*time.Second) || s.seen.resumptions == before {
			t.Errorf("of %d voters, %d starts were witnessed", voters, s.seen.resumptions-before)
		}
	}
}
