package committee

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The queue is never full for the 90 s that are allowed. It empties between two turns of some members, and beside liars one would be enough.
func TestSwellsOfAQueueAreNotTakenForOne(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		modem  access.Modem
		seats  int
		rest   time.Duration
		swells []time.Duration // in seconds, like rest
	}{
		"a short one and a long one": {access.Modem{}, 21, 20, []time.Duration{20, 80}},
		"the shortest rests":         {access.Modem{}, 21, 6, []time.Duration{14, 84, 84, 84}},
		"a small committee":          {access.Modem{}, 7, 6, []time.Duration{14, 84, 84, 84}},
		"a limited modem":            {access.Modem{Rate: 5, Burst: 20}, 21, 10, []time.Duration{20, 80, 80}},
		"a modem with only turns":    {access.Modem{Rate: 1, Burst: 5}, 21, 20, []time.Duration{80, 80, 80, 80}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lines, alerts := linesWith(c.modem), 0
			_, run := score(Config{Lines: lines, Seats: c.seats, Seed: 127, Liars: Liars{Frame: true}}, 0, trained)
			for _, lasts := range c.swells {
				for i := range lines {
					lines[i].Queued = false // A swell of its own could fill a rest.
					lines[i].Fault = access.Fault{From: run.Now, Until: run.Now + lasts*time.Second, Delay: 100 * time.Millisecond}
				}
				alerts += tally(run, (lasts+c.rest)*time.Second)[Alert]
			}
			if alerts > 0 {
				t.Errorf("%d alerts on healthy lines", alerts)
			}
		})
	}
}

// So many swells use up a member's credit. It must still look closely before it takes them for one.
func TestLiarsFrameNoLineWhoseQueueKeepsSwelling(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		modem   access.Modem
		rest    time.Duration
		minutes int
	}{{access.Modem{}, time.Second, 10}, {access.Modem{}, 3 * time.Second, 20}, {access.Modem{Rate: 1, Burst: 5}, time.Second, 7}} {
		lines, alerts := linesWith(c.modem), 0
		_, run := score(Config{Lines: lines, Seats: 21, Seed: 128, Liars: Liars{Frame: true}}, 0, trained)
		for range c.minutes {
			for i := range lines {
				lines[i].Fault = access.Fault{From: run.Now, Until: run.Now + time.Minute - c.rest, Delay: 100 * time.Millisecond}
			}
			alerts += tally(run, time.Minute)[Alert]
		}
		if alerts > 0 {
			t.Errorf("%+v: %d alerts on healthy lines", c, alerts)
		}
	}
}

// In one world the delay has risen for good. In the other the queue empties twice a minute, but never as one member's probe passes.
// That member's results are the same for ever, and it must report the first world, or ten liars could hide it. Ten liars then make a majority with it in the second.
// Probes at other times, or a longer wait, cannot help: short enough rests fit between any probes, and this modem answers only two a minute for each member.
func TestLimitAQueueThatEmptiesOnlyBetweenAMembersProbesAlertsBesideLiars(t *testing.T) {
	t.Parallel()
	const period, rest, judgedAfter = 30 * time.Second, time.Second, 2100 * time.Millisecond
	play := func(fault func(now time.Duration) (from, until time.Duration)) (seen []probe.Result, alerts []int) {
		lines := linesWith(access.Modem{Rate: 1, Burst: 5})[:1]
		_, run := score(Config{Lines: lines, Seats: 21, Seed: 128, Liars: Liars{Frame: true}}, 0, trained)
		run.OnProbe = func(seat int, r probe.Result) {
			if seat == run.members[run.Seats-1].seat {
				seen = append(seen, r)
			}
		}
		for range 20 {
			from, until := fault(run.Now)
			lines[0].Fault = access.Fault{From: from, Until: until, Delay: 100 * time.Millisecond}
			alerts = append(alerts, tally(run, period)[Alert])
		}
		return seen, alerts
	}
	lasting, rightly := play(func(now time.Duration) (_, _ time.Duration) { return now, now + 2*period })
	swelling, wrongly := play(func(now time.Duration) (_, _ time.Duration) {
		if slices.ContainsFunc(lasting, func(r probe.Result) bool { return (r.Time.Sub(epoch) - judgedAfter - now).Abs() < 2*rest }) {
			return now, now + period - rest
		}
		return now + rest, now + 2*period
	})
	if len(lasting) == 0 || !slices.Equal(lasting, swelling) {
		t.Errorf("the member's results differ: %v and %v", lasting, swelling)
	}
	if slices.Max(rightly) == 0 || slices.Max(wrongly) == 0 || slices.Max(wrongly[:14]) > 0 {
		t.Errorf("the alerts of each half minute are %v for the lasting delay, and %v for the swells", rightly, wrongly)
	}
}

func TestALongerDelayOnAStrictModemIsBlindUntilItAlerts(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lines := linesWith(access.Modem{Rate: 1, Burst: 5})
	Plant(lines, 128, 1, trained, 0, time.Hour, Slow)
	_, run := score(Config{Lines: lines, Seats: 21, Seed: 128}, 0, trained+4*time.Minute)
	if waiting, found := tally(run, 5*time.Minute), tally(run, time.Minute); waiting[Healthy] > 0 || found[Alert] != 6*len(lines) {
		t.Errorf("the verdicts that are healthy, blind and alerting are %v from its fifth minute, and %v in its tenth", waiting, found)
	}
}
