package main

import (
	"cmp"
	"fmt"
	"slices"
)

// witnessModel checks the proof by which a start does without the guard. It follows one voter, which stops, may run on
// a second machine, and starts on its first again. If the run in between took part, the last start must not be witnessed.
// The other voters' own starts are taken to be safe, which is the induction over all starts.
type witnessModel struct {
	witnessDesign
	voters int
}

type witnessDesign struct {
	// vouchWaits makes a run that no witness need have heard outlast a brief stop.
	vouchWaits bool
	// anyStop takes every stop for a brief one.
	anyStop bool
	// trustsSuspects forgets that disks which were fenced can be lost too.
	trustsSuspects bool
	fewerWitnesses int
	// oneTimes takes one witness's word for the length of the stop.
	oneTimes bool
}

var witnessDesigns = map[string]witnessDesign{
	"shipped":           {vouchWaits: true},
	"untimed":           {anyStop: true},
	"no-wait":           {},
	"trusts-suspects":   {vouchWaits: true, trustsSuspects: true},
	"one-witness-fewer": {vouchWaits: true, fewerWitnesses: 1},
	"one-clock":         {vouchWaits: true, oneTimes: true},
}

type reply uint8

const (
	silent reply = iota
	unfenced
	unfencedSuspect
	testifies
	testifiesBrief
)

// other is a voter, as far as it bears on the proof.
type other struct {
	// watching says that it has run since the first run answered it, and has heard no run in between.
	watching bool
	// heard says that it has answered the run in between.
	heard bool
	// fenced says that it took that run's fence, and lost that its disk has since gone back to before.
	fenced, lost bool
	suspect      bool
	wrongClock   bool
	reply        reply
}

type place uint8

const (
	startingElsewhere place = iota
	tookPartElsewhere
	backAgain
)

const maxOthers = 8

type witnessState struct {
	others [maxOthers]other
	place  place
	// long says that the stop is no longer brief, and lost that the first disk lacks promises.
	long, lost bool
}

func (m witnessModel) majority() int { return m.voters/2 + 1 }
func (m witnessModel) minority() int { return (m.voters - 1) / 2 }

func (m witnessModel) count(s *witnessState, holds func(other) bool) (n int) {
	for _, o := range s.others[:m.voters-1] {
		n += int(bit(holds(o)))
	}
	return n
}

func (m witnessModel) lostDisks(s *witnessState) int {
	return int(bit(s.lost)) + m.count(s, func(o other) bool { return o.lost })
}

// steps emits every state that one step leads to.
func (m witnessModel) steps(s witnessState, emit func(witnessState)) {
	with := func(change func(*witnessState)) {
		next := s
		change(&next)
		emit(next)
	}
	for i := range m.voters - 1 {
		m.otherSteps(&s, s.others[i], func(o other) { with(func(next *witnessState) { next.others[i] = o }) })
	}
	if s.place == backAgain {
		return
	}
	with(func(next *witnessState) { next.long = true })
	if s.place == tookPartElsewhere && m.lostDisks(&s) < m.minority() {
		with(func(next *witnessState) { next.place, next.lost = backAgain, true })
	}
	if s.place != startingElsewhere {
		return
	}
	with(func(next *witnessState) { next.place = backAgain })
	if m.mayTakePart(&s) {
		with(func(next *witnessState) { next.place = tookPartElsewhere })
	}
}

// mayTakePart says that the run in between has been heard by a majority of others, or has fenced one fewer under a vouch.
func (m witnessModel) mayTakePart(s *witnessState) bool {
	heard, fenced := m.count(s, func(o other) bool { return o.heard }), m.count(s, func(o other) bool { return o.fenced })
	tooYoung := m.vouchWaits && m.minority() >= 2 && m.voters-1-fenced >= m.minority() && !s.long
	return heard >= m.majority() || fenced >= m.majority()-1 && !tooYoung
}

func (m witnessModel) otherSteps(s *witnessState, o other, emit func(other)) {
	with := func(change func(*other)) {
		next := o
		change(&next)
		emit(next)
	}
	if o.reply != silent {
		return
	}
	if s.place == startingElsewhere {
		with(func(o *other) { o.watching, o.heard = false, true })
		with(func(o *other) { o.watching, o.heard, o.fenced = false, true, true })
	}
	with(func(o *other) { o.watching, o.suspect = false, true }) // It restarts.
	with(func(o *other) { o.suspect, o.lost = false, false })    // It recovers, to no lower a term than it ever had.
	// A round counts only suspects that all ran at its beginning, so no disk is lost during the last.
	if s.place != backAgain && m.lostDisks(s) < m.minority() {
		with(func(o *other) { o.watching, o.suspect, o.lost = false, true, true })
	}
	if s.place == backAgain {
		with(func(o *other) { o.reply = m.reply(s, *o) })
	}
}

func (m witnessModel) reply(s *witnessState, o other) reply {
	switch {
	case o.watching && (!s.long || o.wrongClock || m.anyStop):
		return testifiesBrief
	case o.watching:
		return testifies
	case o.fenced && !o.lost:
		return silent // Such an answer does not count.
	case o.suspect:
		return unfencedSuspect
	}
	return unfenced
}

func (m witnessModel) witnessed(s *witnessState) bool {
	atLeast := func(r reply) int { return m.count(s, func(o other) bool { return o.reply >= r }) }
	suspects, needed := atLeast(unfencedSuspect)-atLeast(testifies), max(m.minority(), 1)
	neverFenced, timers := atLeast(unfenced), needed
	if !m.trustsSuspects {
		neverFenced -= min(suspects, needed-1)
	}
	if m.oneTimes {
		timers = 1
	}
	noVouch := neverFenced > m.voters-m.majority() || m.minority() >= 2 && atLeast(testifiesBrief) >= timers
	return atLeast(unfenced) >= m.majority() && atLeast(testifies) >= needed-m.fewerWitnesses && noVouch
}

// check returns the number of states, how many of them witness a sound start, and a state that witnesses a lost disk.
func (m witnessModel) check() (states, sound int, broken *witnessState) {
	var first witnessState
	for i := range m.voters - 1 {
		first.others[i] = other{watching: true, wrongClock: i == 0}
	}
	seen, stack := map[witnessState]bool{}, []witnessState{first}
	for len(stack) > 0 {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if m.witnessed(&s) && s.lost {
			return len(seen), sound, &s
		}
		sound += int(bit(m.witnessed(&s)))
		m.steps(s, func(next witnessState) {
			slices.SortFunc(next.others[:m.voters-1], func(a, b other) int { return cmp.Compare(a.pack(), b.pack()) })
			if !seen[next] {
				seen[next], stack = true, append(stack, next)
			}
		})
	}
	return len(seen), sound, nil
}

func (o other) pack() uint64 {
	return uint64(o.reply)<<6 | bit(o.watching)<<5 | bit(o.heard)<<4 | bit(o.fenced)<<3 | bit(o.lost)<<2 | bit(o.suspect)<<1 | bit(o.wrongClock)
}

// report prints the outcome, and says whether the design is safe.
func (m witnessModel) report(name string) bool {
	states, sound, broken := m.check()
	if broken != nil {
		fmt.Printf("%s: a lost disk is witnessed beside %+v, after %d states\n", name, broken.others[:m.voters-1], states)
		return false
	}
	fmt.Printf("%s: safe in all %d states, of which %d witness a start\n", name, states, sound)
	return true
}
