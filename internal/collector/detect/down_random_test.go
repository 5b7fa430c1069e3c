package detect_test

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

var plants = flag.Uint64("plants", 24, "how many random plants to play power cuts and real cuts on")

// allowed returns the marks that a window which ends at some time may have.
func (p *plant) allowed(end int) string {
	t := p.latest(end - 1)
	poll := max(p.stateEvery, p.sessionEvery, 10)
	// A cause may take a poll more than its state, and a session may outlast its modem.
	found := t.from + 2*poll + p.timeout + 20
	within := func(restarts []int, seconds int) bool {
		return slices.ContainsFunc(restarts, func(at int) bool { return at < end && end <= at+seconds+10 })
	}
	over := t.until + bootTime + poll + 20
	var marks string
	switch {
	case t.kind == 0 || end > over:
		marks = "."
	case t.kind == 'p' && end <= found:
		marks = ".?wo"
	case t.kind == 'p' && end <= t.until:
		marks = "o"
	case t.kind == 'p':
		marks = "o."
	case end <= found:
		marks = ".?wA"
	case end > t.until:
		marks = ".wA"
	default:
		marks = "wA"
	}
	// A line is blind while a poll is overdue, which it is after a lost walk or a crash.
	walkLost := p.lostWalks && end > t.from+400 && end <= t.from+410+2*p.stateEvery
	if walkLost || within(p.restarted, max(poll, p.lightEvery)) {
		marks += "?"
	}
	// A crash also loses the polls that had begun to show a trouble. A collector then asks its cluster, which a detector alone cannot.
	crashedIn := slices.DeleteFunc(slices.Clone(p.crashed), func(at int) bool { return at < t.from })
	switch began := end <= t.from+300+2*poll && end <= t.until; {
	case began && t.kind == 'p' && within(crashedIn, 2*poll):
		marks += "w"
	case began && t.kind != 'p' && within(crashedIn, poll):
		marks += "."
	}
	return marks
}

func TestNoPowerCutAlertsAndNoRealCutReadsOffOrHealthyWithAnyPollsSourcesAndRestarts(t *testing.T) {
	t.Parallel()
	for seed := range *plants {
		p := newPlant(seed)
		var marks strings.Builder
		for window := range p.troubles[len(p.troubles)-1].until/10 + 200 {
			mark, end := p.play(window), 10*window+10
			marks.WriteByte(mark)
			if allowed := p.allowed(end); end > plantWarmUp-600 && !strings.Contains(allowed, string(mark)) {
				t.Errorf("seed %d: at %d s, in %v, it reads %c and not one of %q, after %s\n%v\n%s", seed, end, p.latest(end-1), mark, allowed, marks.String()[window-60:], p, p.d.WhyBlind(0))
				break
			}
		}
	}
}
