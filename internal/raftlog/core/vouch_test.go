package core

import (
	"reflect"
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

// vouchElsewhere starts the stopped voters 1 and 4 on other machines, and vouches for them with 5.
// Just after their first commit, they go back and 5 stops.
func (s story) vouchElsewhere(t *testing.T) {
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
}

// heal ends all cuts, and loses what was on its way.
func (s story) heal() { s.flights, s.blocked = map[int][]Message{}, map[[2]uint64]int{} }

func TestTwoVotersThatGoBackToBeforeAVouchKeepItsWindows(t *testing.T) {
	for name, away := range map[string]func(story, ...uint64){"cut off": story.cutOff, "suspended": story.pause} {
		t.Run(name, func(t *testing.T) {
			s := newStory(5)
			away(s, 2, 3)
			s.stop(1, 4, 5)
			s.vouchElsewhere(t)
			s.heal()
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

// In one world 1 and 4 were only stopped, and could go on. In the other they made commits elsewhere, which only 5 holds.
func TestLimitTwoLongStopsBesideADeadVoterNeedAVouch(t *testing.T) {
	idle, moved := newStory(5), newStory(5)
	for _, s := range []story{idle, moved} {
		s.cutOff(2, 3)
		s.stop(1, 4, 5)
	}
	moved.vouchElsewhere(t)
	idle.run(timeOf(moved.now).Sub(timeOf(idle.now)))
	idle.start(1, 4)
	for _, s := range []story{idle, moved} {
		if s.heal(); s.run(5 * time.Second) {
			t.Fatal("they take part")
		}
	}
	if moved.lastApplied <= idle.lastApplied {
		t.Fatal("the worlds have the same commits")
	}
	for _, id := range []uint64{1, 4} {
		if a, b := idle.heardBy(id), moved.heardBy(id); len(a) != 4 || !reflect.DeepEqual(a, b) {
			t.Fatalf("%d can tell the worlds apart:\n%+v\n%+v", id, a, b)
		}
	}
	if err := idle.hosts[0].node.Vouch(); err != nil || !idle.run(3*time.Second) {
		t.Errorf("a vouch for four voters does not work at once: %v", err)
	}
}

// heardBy returns the answers that a waiting voter has, without the numbers that each run draws at random.
func (s story) heardBy(id uint64) map[uint64]Answer {
	heard := map[uint64]Answer{}
	for from, a := range s.hosts[id-1].node.guard.answers {
		a.Nonce, a.Start = 0, 0
		heard[from] = a
	}
	return heard
}

func TestAVouchThatWaitsIsShownUntilAVoterRestarts(t *testing.T) {
	s := newStory(5)
	s.stop(1, 2, 3, 4, 5)
	s.start(1, 2, 3)
	want := func(when string, vouched bool) {
		s.run(2 * time.Second)
		for _, h := range s.hosts[:3] {
			if h.node.Status().Vouched != vouched {
				t.Errorf("%s, %d says %v", when, h.id, !vouched)
			}
		}
	}
	want("before the vouch", false)
	if err := s.hosts[0].node.Vouch(); err != nil {
		t.Fatal(err)
	}
	want("after the vouch", true)
	s.stop(3)
	s.start(3)
	want("after a restart", false)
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
