package incidents_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A deadPort has paged, under leaders that change at random.
type deadPort struct {
	*incidentstest.Cluster
	t      *testing.T
	random *rand.Rand
	stop   func()
}

func withDeadPort(t *testing.T, story func(*deadPort)) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			d := &deadPort{Cluster: incidentstest.New(t), t: t, random: rand.New(rand.NewPCG(seed, 86))}
			d.stop = d.Lead()
			d.play(10, nil, nil)
			d.play(1+d.random.IntN(40), port, nil)
			story(d)
		})
	}
}

func (d *deadPort) play(windows int, faulty, blind []uint32) {
	for range windows {
		if d.random.IntN(15) == 0 {
			d.stop()
			d.stop = d.Lead()
		}
		d.Decide(faulty, blind, nil)
	}
}

func (d *deadPort) accept() {
	d.Must(d.t, &state.Accept{Lines: port, HeardBy: d.Head().Last + 3, Mark: state.Mark{AtMS: time.Now().UnixMilli()}})
	d.play(2, port, nil)
}

// expect checks that there is one live page of a kind, or with no kind that nothing is live.
func (d *deadPort) expect(when string, kind incident.Kind) {
	d.t.Helper()
	var got incident.Kind
	for _, i := range must.Get(d.Current(time.Time{})) {
		if !i.State.Live() {
			continue
		}
		if got != "" || i.Severity != incident.Critical {
			d.t.Fatalf("%s there is %+v", when, i)
		}
		got = i.Kind
	}
	if got != kind {
		d.t.Fatalf("%s the live page is %q, and not %q", when, got, kind)
	}
}

func TestAnAcceptedDeadPortIsOutOfServiceUntilItIsSeenAgain(t *testing.T) {
	for kind, next := range map[incident.Kind][2][]uint32{incident.Fault: {port, nil}, incident.Blind: {nil, port}} {
		withDeadPort(t, func(d *deadPort) {
			d.accept()
			d.play(25, nil, port)
			d.expect("after the acceptance", "")
			d.Undecided(port...)
			d.play(90, nil, port)
			d.expect("long after it", "")
			if opened := must.Get(d.Tracking()).Next - 1; opened != 1 {
				t.Errorf("%d incidents have opened", opened)
			}
			d.play(10, nil, nil)
			d.play(50, next[0], next[1])
			d.expect("after a repair and new trouble", kind)
		})
	}
}

func TestAnAcceptanceEndsNoLaterFaultThatGoesBlind(t *testing.T) {
	withDeadPort(t, func(d *deadPort) {
		d.accept()
		d.play(d.random.IntN(12), nil, port)
		d.play(3, port, nil)
		d.play(60, nil, port)
		d.expect("after a new fault", incident.Fault)
	})
}

func TestAnAcceptedPortThatDiesWhileItLearnsItsNewLevelKeepsItsPage(t *testing.T) {
	withDeadPort(t, func(d *deadPort) {
		var learning atomic.Bool
		d.learnsWhile(&learning)
		d.accept()
		d.play(10+d.random.IntN(30), nil, port)
		d.expect("while it learns", incident.Fault)
		learning.Store(false)
		d.play(90, nil, port)
		d.expect("after its samples have stopped", incident.Fault)
		d.accept()
		d.play(25, nil, port)
		d.expect("after it is accepted as dead", "")
	})
}

func TestAPortThatDiesJustAfterItsLevelWasAcceptedKeepsItsPage(t *testing.T) {
	for reason, want := range map[wire.Reason]incident.Kind{
		{Metric: "rx_power_dbm", Value: -24, Expected: -20}: incident.Fault,
		{Metric: "link_up", Value: 0, Expected: 1}:          "",
	} {
		withDeadPort(t, func(d *deadPort) {
			d.stop()
			d.Runner.Reasons = func(context.Context, int64, uint32) []wire.Reason { return []wire.Reason{reason} }
			d.stop = d.Lead()
			d.play(20, port, nil)
			d.accept()
			d.play(60, nil, port)
			d.expect("after an acceptance of "+reason.Metric, want)
			d.acceptBlind()
			d.expect("after it is accepted as dead", "")
		})
	}
}

// A small whole number looks like the code of a state.
func TestKnownIssueAPortThatDiesJustAfterACountWasAcceptedHasNoPage(t *testing.T) {
	withDeadPort(t, func(d *deadPort) {
		d.stop()
		d.Runner.Reasons = func(context.Context, int64, uint32) []wire.Reason {
			return []wire.Reason{{Metric: "downstream_channels", Value: 12, Expected: 24}}
		}
		d.stop = d.Lead()
		d.play(20, port, nil)
		d.accept()
		d.play(60, nil, port)
		knownbug.Shows(d.t, !d.isLive(), "its lines are blind, and have no incident")
	})
}

func (d *deadPort) acceptBlind() {
	d.Must(d.t, &state.Accept{Lines: port, HeardBy: d.Head().Last + 3, Mark: state.Mark{AtMS: time.Now().UnixMilli()}})
	d.play(25, nil, port)
}

// Its counters or its light still come, and are being learnt. The collectors say no more than that.
func TestKnownIssueAnAcceptedDeadPortKeepsItsPageIfAnotherMetricStillComes(t *testing.T) {
	withDeadPort(t, func(d *deadPort) {
		var learning atomic.Bool
		d.learnsWhile(&learning)
		d.accept()
		d.play(60, nil, port)
		learning.Store(false)
		d.play(60, nil, port)
		knownbug.Shows(d.t, d.isLive(), "its page is open after 120 blind windows")
	})
}

func (d *deadPort) isLive() bool {
	return slices.ContainsFunc(must.Get(d.Current(time.Time{})), func(i incident.Incident) bool { return i.State.Live() })
}

// learnsWhile has the collectors say that the port's lines are warming up, from now until the flag is cleared.
func (d *deadPort) learnsWhile(learning *atomic.Bool) {
	learning.Store(true)
	d.stop()
	d.Runner.WhyBlind = func(context.Context, uint32) wire.Reason {
		if learning.Load() {
			return wire.Reason{Metric: wire.WarmingUp, Value: 300}
		}
		return wire.Reason{}
	}
	d.stop = d.Lead()
}

// Their alerts after HeardBy look like a new fault, which an acceptance must not end.
func TestKnownIssueAnAcceptedDeadPortKeepsItsPageIfItsCollectorsHearLate(t *testing.T) {
	withDeadPort(t, func(d *deadPort) {
		d.accept()
		d.play(4, port, nil)
		d.play(60, nil, port)
		knownbug.Shows(d.t, d.isLive(), "its page is open after 60 blind windows")
		d.acceptBlind()
		d.expect("after a second acceptance", "")
	})
}
