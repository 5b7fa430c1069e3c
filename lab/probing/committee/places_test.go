package committee

import (
	"math"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/lab/probing/access"
)

func portStory(seed uint64, habits access.Habits, liars Liars) PortStory {
	lines := access.New(3*48, access.Usual, seed)
	access.Wire(lines, 48, habits, seed)
	config := Config{Lines: lines, Seats: 21, Inventory: 2_000_000, Seed: seed, Liars: liars, Topology: Topology{48, 1}, PlacesOnly: true, Measured: true}
	return PortStory{Config: config, Warm: 2 * time.Minute, Lasts: 2 * time.Minute, After: time.Minute, Through: 0.5}
}

func TestAPortsLossIsFoundSoonAndEndsWithIt(t *testing.T) {
	t.Parallel()
	for loss, within := range map[float64]float64{1: 15, 0.3: 25, 0.1: 45, 0.05: 85} {
		for _, liars := range []Liars{{}, {Hide: true}} {
			s := portStory(1, access.Habits{OffEvery: 12 * time.Hour}, liars)
			s.Loss = loss
			if o := s.Run(); o.Found > within || o.Overhang > 45 || o.Lapses > 0 || o.FalseAlerts > 0 {
				t.Errorf("loss of %v, with %+v: %+v", loss, liars, o)
			}
		}
	}
}

func TestLiarsCannotFrameAHealthyPortOrLoadItsLines(t *testing.T) {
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
	s := portStory(3, access.Habits{}, Liars{})
	s.StateLimits, s.Measured = true, false
	for i := range 48 {
		s.Lines[i].Modem = access.Modem{Rate: []float64{1, 5, 10, 50}[i%4], Burst: 5}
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
	if !followed {
		t.Error("the port was never followed")
	}
}

func TestKnownIssueFollowingAPortExhaustsModemsThatCountOverAMinute(t *testing.T) {
	t.Parallel()
	s := portStory(4, access.Habits{}, Liars{})
	s.Lines, s.PlacesOnly, s.Measured = s.Lines[:48], false, false
	for i := range s.Lines {
		s.Lines[i].Modem = access.Modem{Rate: 10, Burst: 600, Periodic: true}
	}
	harm(s.Lines, access.Fault{From: 20 * time.Minute, Until: 22 * time.Minute, Loss: 0.05})
	c := New(s.Config)
	tally(c, 24*time.Minute)
	alerts := tally(c, 3*time.Minute)[Alert]
	knownbug.Shows(t, alerts > 0, "%d alerts on lines whose port has been repaired", alerts)
}

func TestPortsThatLoseMuchDoNotHideOneThatLosesLittle(t *testing.T) {
	t.Parallel()
	s := portStory(5, access.Habits{}, Liars{Hide: true})
	s.Lines, s.Loss, s.After = access.New(8*48, access.Usual, 5), 0.05, 0
	harm(s.Lines[6*48:], access.Fault{From: time.Minute, Until: math.MaxInt64, Loss: 0.2})
	if o := s.Run(); o.Found > 85 {
		t.Errorf("%+v", o)
	}
}
