package optical

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/offline/backtest"
	"github.com/quorvet/quorvet/internal/offline/replay"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func story(drift float64, every time.Duration) Story {
	return Story{Optics: access.Optics{Noise: 0.15, Line: 0.25, Port: drift, Node: drift, Step: 0.1}, Ports: 8, PerPort: 48, Seed: 66, Every: every}
}

func TestSharedDriftOfAnySizeRaisesNoPort(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, drift := range []float64{0.2, 1} {
		for _, every := range []time.Duration{time.Minute, 15 * time.Minute} {
			s := story(drift, every)
			s.Length, s.InTurn = 72*time.Hour, every > time.Minute
			if o := s.Run(); o.False > 0 {
				t.Errorf("drift of %v dB, polled every %v, gave %d alerts", drift, every, o.False)
			}
		}
	}
}

func TestAPortWhoseLinesArePolledInTurnIsFoundInThreePolls(t *testing.T) {
	t.Parallel()
	s := story(0.2, 2*time.Minute)
	s.Length, s.InTurn, s.Faulty, s.Loss, s.From, s.Until = 12*time.Hour, true, 4, 1, 10*time.Hour, 11*time.Hour
	if o := s.Run(); slices.Max(o.Found) > 3 || slices.Max(o.Overhang) > 3 || slices.Min(o.Overhang) < 0 || o.False > 0 {
		t.Errorf("%+v", o)
	}
}

func TestABacktestOpensATicketForAPortThatLosesADecibel(t *testing.T) {
	t.Parallel()
	s := story(0.2, time.Minute)
	s.Ports, s.Length, s.Faulty, s.Loss, s.From, s.Until = 3, 4*time.Hour, 1, 1, 3*time.Hour, 210*time.Minute
	var lines, samples bytes.Buffer
	s.Write(&lines, &samples)
	recording := must.Get(replay.Read(t.Context(), &samples, replay.Options{Window: Window}))
	options := backtest.Options{Inventory: must.Get(topology.ReadInventory(&lines, nil)), Window: Window, PerLine: 21, Policy: incident.DefaultPolicy()}
	result := must.Get(backtest.Run(t.Context(), recording, options))
	if len(result.Incidents) != 1 || result.Pages > 0 {
		t.Fatalf("there are %d pages, and these incidents: %+v", result.Pages, result.Incidents)
	}
	i := result.Incidents[0]
	opened, ended := i.Opened.Sub(Start)-s.From, i.Ended.Sub(Start)-s.Until
	if i.Kind != incident.Degraded || i.Scope.Port != "p0" || opened > 3*s.Every || ended < 0 || ended > 5*s.Every {
		t.Errorf("%q opened %v after the onset, and ended %v after the repair", i.Title(), opened, ended)
	}
	if r := i.Reason; r.Metric != metric || math.Abs(r.Value-r.Expected+1) > 0.25 {
		t.Errorf("its reason is %v", r)
	}
}

// The port drifts by so much between two polls that a decibel is no clear step.
func TestKnownIssueADecibelIsSeldomFoundAtPollsOfFifteenMinutes(t *testing.T) {
	t.Parallel()
	s := story(0.2, 15*time.Minute)
	s.Length, s.Faulty, s.Loss, s.From, s.Until = 30*time.Hour, s.Ports, 1, 24*time.Hour, 30*time.Hour
	found := len(s.Run().Sizes)
	knownbug.Shows(t, 2*found < s.Faulty, "%d of %d ports are found", found, s.Faulty)
}
