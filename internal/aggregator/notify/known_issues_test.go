package notify_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Alertmanagers gossip what they have told their receivers, but not their alerts.
// Their silences are gossiped too, so one that is made at the other might stop this.
func TestKnownIssueAGossipingAlertmanagerThatIsOutOfReachRingsAnEndedPageAgain(t *testing.T) {
	withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
		a, b := c.managers["a"], c.managers["b"]
		a.with(func() { b.told, b.open = a.told, a.open })
		c.Play(3, port...)
		b.answer(http.StatusBadGateway)
		c.Must(t, acknowledgement(1))
		c.Play(30, port...)
		b.with(func() { knownbug.Shows(t, len(b.open) > 1, "the receivers still have %v", b.open) })
	})
}

// That release did not store whether a page had rung before its silence.
func TestKnownIssueAPageThatWasSilencedInAlertmanagerBeforeAnUpgradeFrom050NeverEnds(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		m.silencePages()
		c.rewriteNotices(t, func(notices []state.Notice) []state.Notice {
			notices[0].Heard = false
			return notices
		})
		c.Play(60)
		m.with(func() { m.silences = nil })
		c.Play(20)
		m.with(func() { knownbug.Shows(t, len(m.open) > 0, "the receivers still have %v", m.open) })
	})
}

// The muted route hears of the end only if the page fires again, which the other route hears too.
func TestKnownIssueARouteBesideAMutedOneHearsAnEndedPageAgain(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		m.with(func() {
			m.copies, m.quiet = true, [2]time.Time{time.Now().Add(time.Minute), time.Now().Add(8 * time.Minute)}
		})
		c.Play(3, port...)
		c.Play(40)
		fired := false
		for range 20 {
			c.Play(1)
			fired = fired || m.find(critical).firing(time.Now())
		}
		knownbug.Shows(t, fired, "the page fires after its end")
	})
}

// A sample cannot tell so few from lines whose dying gasps were lost. Each line's earlier reason could.
func TestKnownIssueAFewCutLinesAmongManyWithoutPowerStayAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		street := incidentstest.Lines(0, 192, 1)
		var now atomic.Pointer[phase]
		s := onDuty(t, func(r *incidents.Runner) {
			r.Reasons = func(_ context.Context, window int64, line uint32) []wire.Reason { return now.Load().why(window, line) }
		})
		now.Store(&phase{why: always(dyingGasp)})
		s.Play(9, street...)
		s.Must(t, acknowledgement(1))
		now.Store(&phase{why: except(incidentstest.Lines(0, 16, 12), signalLost, dyingGasp)})
		s.Play(45, street...)
		s.pager.with(func() { knownbug.Shows(t, len(of(critical, s.pager.pages)) < 2, "the pages are %q", s.pager.pages) })
	})
}

// Alertmanager's API does not show that a receiver has yet to take an end. Its metrics count failed notifications, so a fix may exist.
func TestKnownIssueAPageNeverEndsIfAlertmanagerCrashesWithItsEndLongUndelivered(t *testing.T) {
	t.Parallel()
	taken, lost := expectNoAnswerSuitsBoth(t, 40)
	if taken.rang != 1 || taken.open {
		t.Errorf("a page whose end was taken rang %d times, and is open: %t", taken.rang, taken.open)
	}
	knownbug.Shows(t, lost.open, "the page is still open")
}
