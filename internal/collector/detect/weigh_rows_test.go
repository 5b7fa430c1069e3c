package detect

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// blindBesideAJob counts the blind windows, of 100 polls, on a healthy line whose delay a timed job raises for one poll. Times are in seconds.
func blindBesideAJob(t *testing.T, poll, job int) (blind int) {
	b := newBench(t, 8, Config{})
	b.metric = "rtt_ms"
	s := every(poll, func(line, second int) float64 {
		return 20 + 0.3*b.random.NormFloat64() + 200*oneIf(line == 0 && second%job == 0 && second > 0)
	})
	b.quiet(20*poll, s)
	for range 10 * poll {
		if math.IsNaN(b.next(s)[0]) {
			blind++
		}
	}
	return blind
}

func TestAJobThatIsRarerThanAnyPollIsNotTakenForARow(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for job, poll := range map[int]int{1800: 300, 3600: 300, 7200: 900} {
		if blind := blindBesideAJob(t, poll, job); blind > 0 {
			t.Errorf("a job every %d s leaves its line blind in %d windows", job, blind)
		}
	}
}

// raisedDelay is a delay whose first line is far off in one poll of each period, while on says so.
func (b *bench) raisedDelay(poll, period int, on *bool) signal {
	b.metric = "rtt_ms"
	return every(poll, func(line, second int) float64 {
		return 20 + 0.3*b.random.NormFloat64() + 200*oneIf(line == 0 && second%period == 0 && *on)
	})
}

func TestAFrequentJobThatTheWarmUpHadIsNotTakenForARow(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]int{{60, 300}, {60, 900}, {10, 60}, {30, 120}, {300, 900}} {
		poll, job := c[0], c[1]
		b := newBench(t, 2, Config{})
		s := b.raisedDelay(poll, job, new(true))
		b.quiet(3*poll, s)
		b.sighted(20*poll, s)
		file := saved(t, b.Detector)
		b.Detector = New(Config{}, testWindow)
		must.Do(b.Load(file))
		b.sighted(20*poll, s)
	}
}

// In one world a job is set up on a healthy line. In the other, one of five unlabelled rows that are spread over five minutes fails.
// The samples are the same for ever, and the second line must not read healthy. Only an operator can tell.
func TestLimitAFrequentJobThatBeginsLaterLooksLikeAFaultyRowUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	b, on := newBench(t, 2, Config{}), false
	s := b.raisedDelay(60, 300, &on)
	b.quiet(6*(WarmUp+8), s)
	on = true
	for range 300 {
		b.next(s)
	}
	b.blind(600, s)
	if !b.Accept(0) {
		t.Error("there was nothing to accept")
	}
	b.quiet(200, s)
	b.sighted(1200, s)
}

func TestAFaultyRowBesideAKnownJobIsNotHealthy(t *testing.T) {
	t.Parallel()
	b, on := newBench(t, 2, Config{}), false
	job := b.raisedDelay(60, 300, new(true))
	s := func(line, second int) float64 {
		return job(line, second) + 200*oneIf(on && line == 0 && second%300 == 120)
	}
	b.quiet(600, s)
	on = true
	for range 150 {
		b.next(s)
	}
	b.blind(600, s)
}
