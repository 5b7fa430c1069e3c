package routes

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A story is what one route and the direct one made of the same windows.
type story struct {
	facts   []fact
	moments []moment
	// These have a verdict for each line, by window. members is only shown.
	direct, routed, members []string
	// blindBefore is from a few windows before the end, since a move may bring new members at any time.
	blindBefore, blindAtEnd []blindness
}

func (s story) String() string {
	text := "    truth  direct routed members\n"
	for w, f := range s.facts {
		text += fmt.Sprintf("%3d %s %s %s [%s] %s | %s\n", w, f.truth, s.direct[w], s.routed[w], s.members[w], f.happened, strings.Join(s.moments[w].happened, "; "))
	}
	return text
}

// These are in windows.
const (
	// catchUp is what a test needs once samples come again, or come with other labels: three polls.
	catchUp = 3
	// lateBy is how old a sample may be, and still count in the open window.
	lateBy = 6
	// longestRecovery is for how long a member that is new to a line, or has missed some of it, doubts that a fault is over.
	longestRecovery = 60 + catchUp
	longestTrouble  = 13
	// longestLearning is for how long a new member learns a line that has no anchors yet, with the longest trouble before.
	longestLearning = 32 + longestTrouble
)

// breach says what is first wrong with the routed verdicts, if anything is.
func (s story) breach(direct story) string {
	for w := range s.facts {
		for line := range s.facts[w].truth {
			if why := s.judge(w, line); why != "" {
				return fmt.Sprintf("%s: line %c in window %d", why, 'a'+line, w)
			}
		}
	}
	if lasting := s.lasting(direct); len(lasting) > 0 {
		return fmt.Sprintf("stays blind: %q", lasting)
	}
	return ""
}

// judge asks for the direct verdict until some trouble has had a cost. From then on the members have other histories, so the truth decides.
func (s story) judge(w, line int) string {
	want, got := s.direct[w][line], s.routed[w][line]
	switch {
	case got == want:
	case want != blind && !s.had(interrupts|unsettles, 0, w):
		return "differs with no trouble"
	case got == blind && !s.mayBeBlind(w, line):
		return "is blind"
	case got == alerting && !s.mayAlert(w, line):
		return "alerts"
	case got == healthy && !s.mayReadHealthy(w, line):
		return "reads healthy"
	}
	return ""
}

var endsByItself = regexp.MustCompile(`calm for long enough|too early to say|still learning`)

// lasting returns the blindness that has outlasted the quiet windows, and would need an operator.
func (s story) lasting(direct story) []blindness {
	return slices.DeleteFunc(slices.Clone(s.blindAtEnd), func(b blindness) bool {
		alike := func(other blindness) bool { return other.line == b.line }
		return endsByItself.MatchString(b.why) || !slices.Contains(s.blindBefore, b) || slices.ContainsFunc(direct.blindAtEnd, alike)
	})
}

// within reports whether something holds of any window in a span.
func within[T any](all []T, from, through int, holds func(T) bool) bool {
	return slices.ContainsFunc(all[max(0, from):through+1], holds)
}

func (s story) had(some cost, from, through int) bool {
	return within(s.moments, from, through, func(m moment) bool { return m.costs&some != 0 })
}

func (s story) wasFaulty(line, from, through int) bool {
	return within(s.facts, from, through, func(f fact) bool { return f.truth[line] != healthy })
}

// lastGap returns the last window up to one in which the samples were interrupted, stopped or relabelled.
func (s story) lastGap(w int) int {
	for ; w >= 0; w-- {
		if s.moments[w].costs&interrupts != 0 || s.facts[w].stopped || s.facts[w].relabelled {
			return w
		}
	}
	return -playedWindows
}

func (s story) mayBeBlind(w, line int) bool {
	recovering := s.facts[w].truth[line] != alerting && s.wasFaulty(line, w-longestRecovery, w)
	return w-s.lastGap(w) <= catchUp || recovering || s.twoAreOut(w)
}

// twoAreOut reports whether one member is in trouble while another may still be learning its lines.
func (s story) twoAreOut(w int) bool {
	began := 0
	for _, m := range s.moments[max(0, w-longestLearning) : w+1] {
		began += m.unsettlings
	}
	return began >= 2 && s.had(unsettles, w-catchUp, w)
}

// mayAlert lets a backlog show a fault that is over.
func (s story) mayAlert(w, line int) bool {
	gap := s.lastGap(w)
	return s.facts[w].truth[line] != healthy || w-gap <= catchUp && s.wasFaulty(line, w-longestTrouble-catchUp, w)
}

// mayReadHealthy excuses no link that is down. Errors take some polls to find.
func (s story) mayReadHealthy(w, line int) bool {
	stands := catchUp
	if s.had(interrupts|unsettles, 0, w) { // A backlog may count late, and pass for a poller that writes once a minute: see "Old samples" in docs/reference/feeds.md.
		stands = lateBy + lateBy*3/2
	}
	unpolled := !within(s.facts, w-stands, w, func(f fact) bool { return !f.stopped })
	switch s.facts[w].truth[line] {
	case alerting:
		return false
	case erring:
		return w-s.lastGap(w) <= catchUp || within(s.facts, w-catchUp, w, func(f fact) bool { return f.truth[line] != erring })
	}
	return !unpolled
}
