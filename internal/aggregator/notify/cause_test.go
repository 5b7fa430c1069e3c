package notify_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

var (
	dyingGasp  = wire.Reason{Metric: "onu_state", Value: 5, Expected: 4}
	signalLost = wire.Reason{Metric: "onu_state", Value: 2, Expected: 4}
	ranging    = wire.Reason{Metric: "onu_state", Value: 3, Expected: 4}
	noAnswer   = wire.Reason{Metric: "probe_success", Value: 0, Expected: 1}
	linkDown   = wire.Reason{Metric: "link_up", Value: 0, Expected: 1}
)

// phase is some windows, in which some lines are down for reasons.
type phase struct {
	windows int
	down    []uint32
	why     func(window int64, line uint32) []wire.Reason
}

func always(reasons ...wire.Reason) func(int64, uint32) []wire.Reason {
	return func(int64, uint32) []wire.Reason { return reasons }
}

// except gives some lines one reason, and the rest another.
func except(lines []uint32, theirs, rest wire.Reason) func(int64, uint32) []wire.Reason {
	return func(_ int64, line uint32) []wire.Reason {
		if slices.Contains(lines, line) {
			return []wire.Reason{theirs}
		}
		return []wire.Reason{rest}
	}
}

func dimLight(window int64, line uint32) []wire.Reason {
	return []wire.Reason{{Metric: fmt.Sprintf("rx_dbm{onu=%d}", line), Value: -30 - float64(window/10%8), Expected: -20}}
}

// wholeNumbers gives all lines each of some values for 20 windows.
func wholeNumbers(metric string, expected float64, values ...float64) func(int64, uint32) []wire.Reason {
	return func(window int64, _ uint32) []wire.Reason {
		return []wire.Reason{{Metric: metric, Value: values[int(window/20)%len(values)], Expected: expected}}
	}
}

// The first page is acknowledged after 30 s, and so is any other at the end of its phase. Each phase has a new leader.
func TestAnAcknowledgementCoversOneCause(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	street, lostGasps := incidentstest.Lines(0, 192, 1), incidentstest.Lines(3, 19, 10)
	sparse, mostLost := incidentstest.Lines(0, 38, 5), except(slices.Concat(incidentstest.Lines(1, 39, 5), incidentstest.Lines(3, 38, 5)), dyingGasp, signalLost)
	powerCut := phase{36, street, except(lostGasps, signalLost, dyingGasp)}
	for name, story := range map[string]struct {
		phases []phase
		news   wire.Reason
	}{
		"the power stays off":           {phases: []phase{powerCut, powerCut}},
		"it returns to all but a port":  {phases: []phase{powerCut, {60, port, always(dyingGasp)}}},
		"it returns, and a port is cut": {[]phase{powerCut, {12, port, always(signalLost)}, {60, port, always(signalLost)}}, signalLost},
		"only the cut port has power":   {[]phase{powerCut, {24, street, except(port, signalLost, dyingGasp)}}, signalLost},
		"the port was cut from the start": {
			[]phase{{3, street, except(port, signalLost, dyingGasp)}, {12, port, always(signalLost)}}, signalLost,
		},
		"probes fail throughout":    {[]phase{{9, street, always(noAnswer, dyingGasp)}, {12, port, always(noAnswer, signalLost)}}, signalLost},
		"another metric takes over": {[]phase{powerCut, {12, port, always(linkDown)}}, linkDown},
		"only the link stays down":  {[]phase{{9, street, always(dyingGasp, linkDown)}, {42, port, always(linkDown)}}, linkDown},
		"it goes back and forth": {
			[]phase{powerCut, {12, port, always(signalLost)}, {12, port, always(dyingGasp)}, {12, port, always(signalLost)}}, signalLost,
		},
		"part of a port, while the rest has no power": {
			[]phase{{9, street, always(dyingGasp)}, {24, street, except(port[:30], signalLost, dyingGasp)}}, signalLost,
		},
		"a cable, while some have no power": {
			[]phase{{9, street, always(dyingGasp)}, {12, sparse, except(sparse[:25], signalLost, dyingGasp)}}, signalLost,
		},
		"another metric, while some have no power": {
			[]phase{{9, street, always(dyingGasp)}, {12, sparse, except(sparse[:25], linkDown, dyingGasp)}}, linkDown,
		},
		"most gasps were lost": {[]phase{{9, street, mostLost}, {42, port, always(signalLost)}}, signalLost},
		"they stay lost":       {phases: []phase{{90, street, mostLost}, {60, port, mostLost}}},
		"a few more of them are lost": {
			phases: []phase{{9, street, except(incidentstest.Lines(0, 64, 3), signalLost, dyingGasp)}, {60, port[:15], except(port[:12], signalLost, dyingGasp)}},
		},
		"nine of sixteen are cut":         {phases: []phase{{9, street, always(dyingGasp)}, {60, port[:16], except(port[:9], signalLost, dyingGasp)}}},
		"loss comes in tens":              {phases: []phase{{90, street, wholeNumbers("loss_percent", 0, 80, 90, 70)}}},
		"a room warms up":                 {phases: []phase{{90, street, wholeNumbers("celsius", 45, 70, 71, 72)}}},
		"nine lines are cut":              {phases: []phase{powerCut, {60, port[:9], always(signalLost)}}},
		"modems range as they return":     {phases: []phase{powerCut, {5, street, always(ranging)}}},
		"a slow poll adds a reason":       {phases: []phase{{9, street, always(noAnswer)}, {60, street, always(dyingGasp, noAnswer)}}},
		"a slow poll is last to mend":     {phases: []phase{{9, street, always(noAnswer, dyingGasp)}, {30, street, always(dyingGasp)}}},
		"a level drifts":                  {phases: []phase{{90, street, dimLight}}},
		"a port has other equipment":      {phases: []phase{{90, street, except(port[:24], linkDown, dyingGasp)}}},
		"collectors give no more reasons": {phases: []phase{powerCut, {60, street, always()}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var now atomic.Pointer[phase]
				s := onDuty(t, func(r *incidents.Runner) {
					r.Reasons = func(_ context.Context, window int64, line uint32) []wire.Reason { return now.Load().why(window, line) }
				})
				now.Store(&story.phases[0])
				s.Play(3, street...)
				for _, p := range story.phases {
					s.Must(t, acknowledgement(1))
					s.elect(0)
					now.Store(&p)
					s.Play(p.windows, p.down...)
					if page := s.pager.find(secondPage); page.Labels != nil && page.Annotations["value"] != fmt.Sprint(story.news.Value) {
						t.Errorf("the second page says %q", page.Annotations["summary"])
					}
				}
				s.Play(30)
				want := []string{critical}
				if story.news.Valid() {
					want = append(want, secondPage)
				}
				s.pager.expect(t, nil, want...)
			})
		})
	}
}

func TestAFaultThatPagesAgainAfterALongOutageGetsItsNewReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var now atomic.Pointer[wire.Reason]
		now.Store(&dyingGasp)
		s := onDuty(t, func(r *incidents.Runner) {
			r.Why = func(context.Context, int64, uint32, []wire.Testimony) wire.Reason { return *now.Load() }
			r.Reasons = func(context.Context, int64, uint32) []wire.Reason { return []wire.Reason{*now.Load()} }
		})
		s.Play(9, port...)
		s.Must(t, acknowledgement(1))
		s.elect(40)
		now.Store(&signalLost)
		s.Play(4, port...)
		if page := s.pager.find(secondPage); page.Annotations["value"] != fmt.Sprint(signalLost.Value) {
			t.Errorf("the second page says %q", page.Annotations["summary"])
		}
		s.Must(t, acknowledgement(1))
		s.Play(20, port...)
		s.pager.expectFaultPages(t, critical, secondPage)
	})
}
