package committee

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// secondsBetween draws whole seconds from least to most.
func secondsBetween(random *rand.Rand, least, most int) time.Duration {
	return time.Duration(least+random.IntN(most-least+1)) * time.Second
}

// stories runs on for some time, and returns each line's verdicts.
func stories(run *Committee, lasts time.Duration) [][]Verdict {
	all := make([][]Verdict, len(run.Lines))
	for range lasts / Window {
		for line, verdict := range run.Next() {
			all[line] = append(all[line], verdict)
		}
	}
	return all
}

// Silences that go on while the members keep within their shares are the line's own, however new the line is.
func TestRandomFlappingLinesAlertAndAreNotHealthyUntilTheirRepair(t *testing.T) {
	t.Parallel()
	const noticed, judged, settled = 4 * time.Minute, 8 * time.Minute, 10 * time.Minute
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, lines := rand.New(rand.NewPCG(seed, 1)), access.New(6, access.Mix{}, seed)
			onset := []time.Duration{90 * time.Second, 15 * time.Minute}[seed/4%2]
			for i := range lines {
				down := secondsBetween(random, 6, 30)
				lines[i].Fault = access.Fault{
					From: onset + secondsBetween(random, 0, 9), Until: onset + noticed + judged, Loss: 1,
					Flap: down, Up: secondsBetween(random, 5, int(2.5*down.Seconds())),
				}
			}
			_, run := score(Config{Lines: lines, Seats: []int{21, 3, 21, 7}[seed%4], Seed: seed}, 0, onset+noticed)
			for line, story := range stories(run, judged) {
				if slices.Contains(story, Healthy) || !slices.Contains(story[len(story)/2:], Alert) {
					t.Errorf("a line that is down for %v and up for %v reads %v", lines[line].Fault.Flap, lines[line].Fault.Up, story)
				}
			}
			tally(run, settled)
			if verdicts := tally(run, time.Minute); verdicts[Alert]+verdicts[Blind] > 0 {
				t.Errorf("the verdicts on repaired lines that are healthy, blind and alerting are %v", verdicts)
			}
		})
	}
}

// afterExcusedOutage returns a committee whose first lines have just had loss, which brought fast probes, and then an outage.
func afterExcusedOutage(config Config, harmed int) *Committee {
	random, run := rand.New(rand.NewPCG(config.Seed, 2)), New(config)
	tally(run, 2*time.Minute)
	harm(run.Lines[:harmed], access.Fault{From: run.Now, Until: time.Hour, Loss: 0.3})
	tally(run, secondsBetween(random, 3, 6)*10)
	outage := secondsBetween(random, 1, 4) * 10
	harm(run.Lines[:harmed], access.Fault{From: run.Now, Until: run.Now + outage, Loss: 1})
	tally(run, outage)
	return run
}

func TestRandomOutagesThatWereExcusedLeaveLaterFaultsToBeFound(t *testing.T) {
	t.Parallel()
	later := []struct {
		fault  access.Fault
		within time.Duration
	}{
		{access.Fault{Loss: 1}, 50 * time.Second},
		{access.Fault{Loss: 0.15}, 8 * time.Minute},
	}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run := afterExcusedOutage(Config{Lines: access.New(6, access.Mix{}, seed), Seats: []int{3, 21}[seed%2], Seed: seed}, 6)
			tally(run, 5*time.Minute)
			c := later[seed/2%2]
			c.fault.From, c.fault.Until = run.Now, time.Hour
			harm(run.Lines, c.fault)
			if alerted := firstOf(run, Alert, c.within); len(alerted) < len(run.Lines) {
				t.Errorf("lines that lose %v alert after %v", c.fault.Loss, alerted)
			}
		})
	}
}

func TestAPortIsStillTestedAfterAnOutageThatWasExcused(t *testing.T) {
	t.Parallel()
	const perPort = 16
	for seed, seats := range []int{3, 21} {
		config := Config{Lines: access.New(3*perPort, access.Mix{}, uint64(seed)), Seats: seats, Seed: uint64(seed), Topology: Topology{perPort, 1}}
		run := afterExcusedOutage(config, perPort)
		degraded := func() bool {
			for _, place := range run.Places {
				if place.Key == run.Topology.Key(0) && place.E.Float() >= ticketE*float64(len(run.Lines)) {
					return true
				}
			}
			return false
		}
		if tally(run, 5*time.Minute); degraded() {
			t.Errorf("%d seats: a repaired port is still degraded", seats)
		}
		harm(run.Lines[:perPort], access.Fault{From: run.Now, Until: time.Hour, Loss: 0.1})
		if tally(run, 4*time.Minute); !degraded() {
			t.Errorf("%d seats: a port that loses a tenth of its pings is not found", seats)
		}
	}
}

// The third outage follows the fast probes that the first two brought, so it is no evidence. It must not clear the line of those two.
func TestRandomShortOutagesAreNotHealthyThoughOneIsExcused(t *testing.T) {
	t.Parallel()
	const onset, noticed = 2 * time.Minute, 100 * time.Second
	for seed := range uint64(3) {
		random, lines := rand.New(rand.NewPCG(seed, 3)), access.New(8, access.Mix{}, seed)
		for i := range lines {
			lines[i].Fault = access.Fault{From: onset, Until: time.Hour, Loss: 1, Flap: secondsBetween(random, 6, 7), Up: secondsBetween(random, 12, 14)}
		}
		_, run := score(Config{Lines: lines, Seats: 21, Seed: seed}, 0, onset+noticed)
		for line, story := range stories(run, 5*time.Minute) {
			if slices.Contains(story, Healthy) || !slices.Contains(story, Alert) {
				t.Errorf("seed %d: a line that is down for %v and up for %v reads %v", seed, lines[line].Fault.Flap, lines[line].Fault.Up, story)
			}
		}
	}
}

// The outage looks like a spent count. Trains that are answered show otherwise, and must not wait for the next days.
func TestARandomOutageWhileAModemIsFirstMeasuredLeavesNoMark(t *testing.T) {
	t.Parallel()
	for seed, seats := range []int{3, 7, 21} {
		random, lines := rand.New(rand.NewPCG(uint64(seed), 4)), access.New(12, access.Mix{}, uint64(seed))
		for i := range lines {
			from := secondsBetween(random, 2, 2*seats)
			lines[i].Fault = access.Fault{From: from, Until: from + secondsBetween(random, 10, 40), Loss: 1}
		}
		_, run := score(Config{Lines: lines, Seats: seats, Seed: uint64(seed)}, 0, time.Duration(seats)*2*time.Minute)
		harm(run.Lines, access.Fault{From: run.Now, Until: run.Now + 50*time.Second, Loss: 1})
		if alerted := firstOf(run, Alert, time.Minute); len(alerted) < len(lines)-1 { // On one it may follow the fast probes after a harmless loss.
			t.Errorf("%d seats: a later outage of 50 s alerts after %v", seats, alerted)
		}
	}
}

// The first fault uses up most members' tips.
func TestSlightLossIsFoundSoonAfterAnEarlierFault(t *testing.T) {
	t.Parallel()
	run := New(Config{Lines: access.New(20, access.Mix{}, 5), Seats: 21, Seed: 5})
	tally(run, 2*time.Minute)
	harm(run.Lines, access.Fault{From: run.Now, Until: run.Now + 20*time.Second, Loss: 1})
	tally(run, 80*time.Second)
	harm(run.Lines, access.Fault{From: run.Now, Until: time.Hour, Loss: 0.15})
	if alerted := firstOf(run, Alert, 270*time.Second); 2*len(alerted) <= len(run.Lines) {
		t.Errorf("lines that lose 15%% alert after %v", alerted)
	}
}

// Each member meets only some of the outages, and those that its own probes may have caused are no evidence.
func TestKnownIssueALargeCommitteeFindsShortOutagesLate(t *testing.T) {
	t.Parallel()
	lines := access.New(10, access.Mix{}, 1)
	harm(lines, access.Fault{From: 2 * time.Minute, Until: time.Hour, Loss: 1, Flap: 6 * time.Second, Up: 14 * time.Second})
	_, run := score(Config{Lines: lines, Seats: 21, Seed: 1}, 0, 2*time.Minute)
	alerted := len(firstOf(run, Alert, 3*time.Minute))
	knownbug.Shows(t, alerted < len(lines), "%d of %d lines alert within three minutes", alerted, len(lines))
}

// A harmless burst has spoilt half of the members' first trains, and the outages spoil their next. So they probe too seldom.
func TestKnownIssueShortOutagesOnANewLineWithBurstsCanStayBlind(t *testing.T) {
	t.Parallel()
	lines := slices.DeleteFunc(access.New(400, access.Mix{}, 19), func(l access.Line) bool { return l.Loss < 0.024 })
	harm(lines, access.Fault{From: 2 * time.Minute, Until: time.Hour, Loss: 1, Flap: 6 * time.Second, Up: 14 * time.Second})
	_, run := score(Config{Lines: lines, Seats: 21, Seed: 19}, 0, 2*time.Minute)
	alerted := len(firstOf(run, Alert, 10*time.Minute))
	knownbug.Shows(t, alerted < len(lines), "%d of %d lines alert within ten minutes", alerted, len(lines))
}

// flapsAfterEarlyOutage returns a committee whose lines were down as it began to measure them, and now begin to be for 20 s in 60.
func flapsAfterEarlyOutage(seats int, from, until time.Duration) *Committee {
	lines := access.New(8, access.Mix{}, 3)
	harm(lines, access.Fault{From: from, Until: until, Loss: 1})
	run := New(Config{Lines: lines, Seats: seats, Seed: 3})
	tally(run, time.Duration(max(seats/2, 5))*2*Window)
	harm(run.Lines, access.Fault{From: run.Now, Until: time.Hour, Loss: 1, Flap: 20 * time.Second, Up: 40 * time.Second})
	return run
}

// The first verdicts come before a silence is long enough to tell.
func TestALineThatWasDownAsItsCommitteeStartedIsFoundWhenItFlaps(t *testing.T) {
	t.Parallel()
	const noticed = 4
	for seats, downFor := range map[int]time.Duration{5: 25 * time.Second, 21: 63 * time.Second} {
		for _, story := range stories(flapsAfterEarlyOutage(seats, 0, downFor), 4*time.Minute) {
			if !slices.Contains(story, Alert) || !slices.ContainsFunc(story[:noticed], func(v Verdict) bool { return v != Healthy }) {
				t.Errorf("%d seats: a line reads %v", seats, story)
			}
		}
	}
}

func TestKnownIssueFlapsAfterAnOutageThatSpoiltTheFirstTrainsCanStayBlind(t *testing.T) {
	t.Parallel()
	run := flapsAfterEarlyOutage(11, 12*time.Second, 33*time.Second)
	alerted := len(firstOf(run, Alert, 8*time.Minute))
	knownbug.Shows(t, alerted < len(run.Lines), "%d of %d lines alert within eight minutes", alerted, len(run.Lines))
}
