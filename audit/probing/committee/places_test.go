package committee

import (
	"math"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func portStory(seed uint64, habits access.Habits, liars Liars) PortStory {
	lines := access.New(3*48, access.Usual, seed)
	access.Wire(lines, 48, habits, seed)
	config := Config{Lines: lines, Seats: 21, Inventory: 2_000_000, Seed: seed, Liars: liars, Topology: Topology{48, 1}, PlacesOnly: true, Measured: true}
	return PortStory{Config: config, Warm: 2 * time.Minute, Lasts: 2 * time.Minute, After: time.Minute, Through: 0.5}
}

func TestAPortsLossIsFoundSoonAndEndsWithIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		stated                 bool
		loss, within, overhang float64
	}{
		{true, 1, 15, 45}, {true, 0.3, 25, 45}, {true, 0.1, 45, 45}, {true, 0.05, 85, 45},
		{false, 1, 15, 45}, {false, 0.3, 25, 45}, {false, 0.1, 130, 90}, {false, 0.05, 480, 170},
	} {
		for _, liars := range []Liars{{}, {Hide: true}} {
			s := portStory(1, access.Habits{OffEvery: 12 * time.Hour}, liars)
			s.Loss, s.StateLimits, s.Measured = c.loss, c.stated, !c.stated
			s.Lasts, s.After = max(s.Lasts, time.Duration(c.within)*time.Second+time.Minute), 3*time.Minute
			if o := s.Run(); o.Found > c.within || o.Overhang > c.overhang || o.Lapses > 0 || o.FalseAlerts > 0 {
				t.Errorf("%+v, with %+v: %+v", c, liars, o)
			}
		}
	}
}

// Extra pings keep within what a train has shown a modem to answer in a minute.
func TestKnownIssueAPortsSlightLossIsFoundAndEndedLateWithoutStatedLimits(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for loss, within := range map[float64]float64{0.1: 45, 0.05: 85} {
		s := portStory(1, access.Habits{OffEvery: 12 * time.Hour}, Liars{})
		s.Loss, s.Lasts, s.After = loss, 5*time.Minute, 3*time.Minute
		o := s.Run()
		knownbug.Shows(t, o.Found > within || o.Overhang > 45, "loss of %v is found after %v s, and its alert outlasts it by %v s", loss, o.Found, o.Overhang)
	}
}

func TestLiarsCannotFrameAHealthyPortOrLoadItsLines(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, spoil := range map[string]func(*PortStory){
		"shared bursts":    func(s *PortStory) { access.Wire(s.Lines, 48, access.Habits{Shared: 0.03}, 2) },
		"partial bursts":   func(s *PortStory) { access.Wire(s.Lines, 48, access.Habits{Shared: 0.01, Partial: true}, 2) },
		"households off":   func(s *PortStory) { access.Wire(s.Lines, 48, access.Habits{OffEvery: 20 * time.Minute}, 2) },
		"a lossy own path": func(s *PortStory) { s.OwnPath = OwnPath{Members: 1, Loss: 0.1, From: s.Warm} },
		"a few bad lines":  func(s *PortStory) { harm(s.Lines[:4], access.Fault{From: s.Warm, Until: math.MaxInt64, Loss: 0.3}) },
		"most lines dead":  func(s *PortStory) { harm(s.Lines[:44], access.Fault{From: s.Warm, Until: math.MaxInt64, Loss: 1}) },
		"drained modems": func(s *PortStory) {
			s.Liars.Ping = 20
			for i := range 40 {
				s.Lines[i].Modem = access.Modem{Rate: 10, Burst: 5}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := portStory(2, access.Habits{}, Liars{Frame: true, Tip: true, Timed: name == "shared bursts"})
			s.Lasts = probe.TipEvery(s.Seats) - s.Warm - s.After // Liars spend all their tips at the start of each such time.
			spoil(&s)
			if o := s.Run(); o.FalseAlerts > 0 || o.Load > 2 && s.OwnPath.Loss == 0 {
				t.Errorf("%+v", o)
			}
		})
	}
}

func harm(lines []access.Line, fault access.Fault) {
	for i := range lines {
		lines[i].Fault = fault
	}
}

func TestFollowingAPortKeepsWithinEachModemsLimit(t *testing.T) {
	t.Parallel()
	if !followPort(t, 1, 5, 10, 50) {
		t.Error("the port was never followed")
	}
	followPort(t, 1, 5, 15, 23) // These take no part in the port's test, but get volleys.
}

// followPort gives slight loss to a port whose modems have some stated limits. It reports whether any line got over 15 pings a second.
func followPort(t *testing.T, limits ...float64) bool {
	t.Helper()
	s := portStory(3, access.Habits{}, Liars{})
	s.StateLimits, s.Measured = true, false
	for i := range 48 {
		s.Lines[i].Modem = access.Modem{Rate: limits[i%len(limits)], Burst: 5}
	}
	harm(s.Lines[:48], access.Fault{From: s.Warm, Until: math.MaxInt64, Loss: 0.05})
	c, followed := New(s.Config), false
	for c.Now < s.Warm {
		c.Next()
	}
	for range 6 {
		before := make([]int, 48)
		for i := range before {
			before[i] = c.Lines[i].Pings
		}
		c.Next()
		c.Next()
		c.Next()
		for i := range before {
			rate := float64(c.Lines[i].Pings-before[i]) / (3 * Window).Seconds()
			followed = followed || rate > 15
			if rate > 1.05*c.Lines[i].Modem.Rate {
				t.Errorf("by %v, a modem that answers %v pings a second got %.1f", c.Now, c.Lines[i].Modem.Rate, rate)
			}
		}
	}
	return followed
}

// countingPort returns the alerts on a port's lines, from two minutes after some loss. Their modems have passed for
// having no limit, and count so many answers in each minute.
func countingPort(answers, loss float64, liars Liars, topology Topology) int {
	const onset = 3 * time.Minute
	s := portStory(4, access.Habits{}, liars)
	s.Lines, s.PlacesOnly, s.Topology = access.New(48, access.Mix{}, 4), false, topology
	harm(s.Lines, access.Fault{From: onset, Until: onset + 2*time.Minute, Loss: loss})
	c := New(s.Config)
	tally(c, onset)
	for i := range s.Lines {
		s.Lines[i].Modem = access.Modem{Rate: answers / 60, Burst: answers, Periodic: true}
	}
	tally(c, 4*time.Minute)
	return tally(c, 3*time.Minute)[Alert]
}

func TestFollowingAPortExhaustsNoModemThatCountsOverAMinute(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for answers, loss := range map[float64]float64{300: 0.02, 600: 0.05} {
		if alerts := countingPort(answers, loss, Liars{}, Topology{48, 1}); alerts > 0 {
			t.Errorf("%v answers a minute: %d alerts on lines whose port has been repaired", answers, alerts)
		}
	}
}

func TestLiarsTipsRaiseNoAlertOnModemsThatCountOverAMinute(t *testing.T) {
	t.Parallel()
	liars := Liars{Tip: true, From: 3 * time.Minute}
	for _, answers := range []float64{250, 300} {
		if alone, pooled := countingPort(answers, 0, liars, Topology{}), countingPort(answers, 0, liars, Topology{48, 1}); pooled+alone > 0 {
			t.Errorf("%v answers a minute: %d alerts on healthy lines, and %d without ports", answers, pooled, alone)
		}
	}
}

// Members that tips have not taken over their shares count a silence that the others have caused.
func TestKnownIssueLiarsTipsRaiseAStrayAlertOnAModemWithLittleOverItsBudget(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	liars := Liars{Tip: true, From: 3 * time.Minute}
	alerts := 0
	for _, answers := range []float64{210, 220, 230} {
		alerts += countingPort(answers, 0, liars, Topology{}) + countingPort(answers, 0, liars, Topology{48, 1})
	}
	if alerts > 3 {
		t.Errorf("%d alerts on healthy lines", alerts)
	}
	knownbug.Shows(t, alerts > 0, "%d alerts on healthy lines", alerts)
}

func TestABurstyPortGetsAtMostTwoPingsASecondInTheLongRun(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	s := portStory(6, access.Habits{Shared: 0.03, Partial: true}, Liars{Frame: true, Tip: true})
	s.Lines, s.StateLimits, s.Measured, s.Lasts = s.Lines[:2*48], true, false, time.Hour
	if o := s.Run(); o.Load > 2 {
		t.Errorf("%+v", o)
	}
}

func TestPortsThatLoseMuchDoNotHideOneThatLosesLittle(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	s := portStory(5, access.Habits{}, Liars{Hide: true})
	s.Lines, s.Loss, s.After = access.New(8*48, access.Usual, 5), 0.05, 0
	s.StateLimits, s.Measured = true, false
	harm(s.Lines[6*48:], access.Fault{From: time.Minute, Until: math.MaxInt64, Loss: 0.2})
	if o := s.Run(); o.Found > 85 {
		t.Errorf("%+v", o)
	}
}

func TestKnownIssueSlightLossBesideWorsePortsIsFoundLateWithoutStatedLimits(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	s := portStory(5, access.Habits{}, Liars{Hide: true})
	s.Lines, s.Loss, s.After, s.Lasts = access.New(8*48, access.Usual, 5), 0.05, 0, 9*time.Minute
	harm(s.Lines[6*48:], access.Fault{From: time.Minute, Until: math.MaxInt64, Loss: 0.2})
	found := s.Run().Found
	knownbug.Shows(t, found > 480, "the port was found after %v s", found)
}
