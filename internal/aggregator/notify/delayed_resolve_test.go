package notify_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// longAcknowledged resolves an incident that was acknowledged for longer than the default repeat interval.
func longAcknowledged(t *testing.T, noDelete bool, then func(m *manager, failOver func())) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		managers["a"].noDelete = noDelete
		c.Lead()
		stop := c.Go(n.Lead)
		c.Play(1, port...)
		c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
		c.Play(4*360, port...)
		c.Play(22)
		then(managers["a"], func() {
			stop()
			c.Go(n.Lead)
		})
	})
}

func TestALongAcknowledgedAlertFiresForOneMoreFlushEvenThroughAFailover(t *testing.T) {
	longAcknowledged(t, false, func(m *manager, failOver func()) {
		m.expectSilences(t)
		failOver()
		time.Sleep(5 * time.Minute)
		m.expect(t, []string{critical}, critical)
		time.Sleep(time.Minute)
		m.expect(t, nil, critical)
	})
}

func TestAnAlertEndsThoughItsSilenceCannotBeLifted(t *testing.T) {
	longAcknowledged(t, true, func(m *manager, _ func()) { m.expect(t, nil, critical) })
}

func TestALongAcknowledgedAlertFiresOnceMoreThoughAlertmanagerIsAwayAtItsEnd(t *testing.T) {
	for _, heard := range []int{10, 22} { // It goes before the incident resolves, or just after.
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			n, managers := newNotifier(t, c, "a")
			m := managers["a"]
			c.Lead()
			c.Go(n.Lead)
			c.Play(1, port...)
			c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
			c.Play(4*360, port...)
			c.Play(heard)
			m.answer(http.StatusServiceUnavailable)
			c.Play(70 - heard)
			m.restart()
			m.answer(0)
			c.Play(30)
			m.expectSilences(t)
			m.expect(t, []string{critical}, critical, critical)
			c.Play(8)
			m.expect(t, nil, critical, critical)

			m.restart() // Now it has been told, and is only reminded.
			c.Play(3)
			m.expect(t, nil, critical, critical)
		})
	}
}

func TestANewLeaderFiresOnceMoreIfAlertmanagerMissedTheLastFlush(t *testing.T) {
	longAcknowledged(t, false, func(m *manager, failOver func()) {
		m.answer(http.StatusServiceUnavailable)
		failOver()
		time.Sleep(10 * time.Minute)
		m.restart()
		m.answer(0)
		time.Sleep(5 * time.Minute)
		m.expect(t, []string{critical}, critical, critical)
		time.Sleep(90 * time.Second)
		m.expect(t, nil, critical, critical)
		m.expectSilences(t)
	})
}

func TestANewLeaderDoesNotFireAgainWhatHasHadItsLastFlush(t *testing.T) {
	longAcknowledged(t, false, func(m *manager, failOver func()) {
		time.Sleep(7 * time.Minute)
		m.restart()
		failOver()
		time.Sleep(time.Minute)
		m.expect(t, nil, critical)
		m.expectEnds(t, critical)
	})
}

func TestARestartOfAlertmanagerThatIsSeenLateStillGetsItsLastFlush(t *testing.T) {
	longAcknowledged(t, false, func(m *manager, _ func()) {
		m.answer(http.StatusServiceUnavailable)
		time.Sleep(10 * time.Minute)
		m.restart()
		m.with(func() { m.status, m.noStatus = 0, true })
		time.Sleep(5 * time.Second)
		m.with(func() { m.noStatus = false })
		time.Sleep(5 * time.Minute)
		m.expect(t, []string{critical}, critical, critical)
	})
}

func TestAnAlertThatHasEndedDoesNotFireAgainForAStrangersRoute(t *testing.T) {
	for name, then := range map[string]func(*manager){
		"running on":       func(*manager) {},
		"restarted":        (*manager).restart,
		"with no receipts": func(m *manager) { m.with(func() { m.silences = m.silences[:1] }) },
		"silenced by the release, and restarted": func(m *manager) {
			m.with(func() { m.silences, m.silences[0].Comment = m.silences[:1], "Acknowledged by ada." })
			m.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := incidentstest.New(t)
				n, managers := newNotifier(t, c, "a")
				m := managers["a"]
				m.config = "route: {receiver: critical, routes: [{receiver: heartbeat, group_interval: 1m, repeat_interval: 1m}]}"
				c.Lead()
				stop := c.Go(n.Lead)
				c.Play(1, port...)
				c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
				c.Play(3, port...)
				c.Play(23)
				m.expect(t, nil, critical)
				then(m)
				stop()
				c.Go(n.Lead)
				c.Play(3)
				m.expect(t, nil, critical)
			})
		})
	}
}

func (m *manager) crash() {
	m.restart()
	m.with(func() { m.silences, m.status = nil, 0 })
}

// One that crashes forgets its last page with its silences. One that restarts cleanly keeps both.
func TestAnAcknowledgedAlertFiresOnceMoreIfAlertmanagerHasCrashed(t *testing.T) {
	nothing, down := func(*manager) {}, func(m *manager) { m.answer(http.StatusServiceUnavailable) }
	for name, test := range map[string]struct {
		first, second, atEnd func(*manager)
		firing               []string
	}{
		"a clean restart":      {(*manager).restart, nothing, nothing, nil},
		"a crash":              {(*manager).crash, nothing, nothing, []string{critical}},
		"a crash, and restart": {(*manager).crash, (*manager).restart, nothing, []string{critical}},
		"down until the end":   {down, nothing, (*manager).crash, []string{critical}},
	} {
		t.Run(name, func(t *testing.T) {
			delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
				c.Play(1, port...)
				c.Must(t, acknowledgement(1))
				for _, event := range []func(*manager){test.first, test.second} {
					c.Play(3, port...)
					event(m)
				}
				c.Play(3, port...)
				c.Play(22)
				test.atEnd(m)
				c.Play(23)
				m.expectSilences(t)
				m.expect(t, test.firing, m.pages...)
				c.Play(17)
				m.expect(t, nil, m.pages...)
			})
		})
	}
}

// The silence is lifted as the incident resolves, and Alertmanager's next flush can be 5 minutes later.
func TestACrashedAlertmanagerGetsItsLastFlushWhateverItsClockSays(t *testing.T) {
	for _, behind := range []time.Duration{-30 * time.Second, 0, 30 * time.Second, 3 * time.Minute} {
		for _, crashes := range []bool{false, true} {
			t.Run(fmt.Sprint(behind, " behind, crashes ", crashes), func(t *testing.T) {
				delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
					m.with(func() { m.behind = behind })
					c.Play(30, port...)
					c.Must(t, acknowledgement(1))
					c.Play(3, port...)
					m.restart()
					var firing []string
					if crashes {
						m.crash()
						firing = []string{critical}
					}
					c.Play(3, port...)
					c.Play(18 + 30)
					m.expectSilences(t)
					m.expect(t, firing, critical, critical)
					c.Play(12)
					m.expect(t, nil, critical, critical)
				})
			})
		}
	}
}

// acknowledgedWhileAway has Alertmanager miss an acknowledgement, and returns whether the alert outlasts its incident.
func acknowledgedWhileAway(t *testing.T, paged bool) (outlasts bool) {
	delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		if paged {
			c.Play(1, port...)
		}
		m.answer(http.StatusServiceUnavailable)
		c.Play(2, port...)
		c.Must(t, acknowledgement(1))
		c.Play(2, port...)
		m.crash()
		c.Play(3, port...)
		c.Play(25)
		m.with(func() { outlasts = len(m.firing()) > 0 })
	})
	return outlasts
}

func TestAnIncidentThatNeverPagedDoesNotAtItsEnd(t *testing.T) {
	if acknowledgedWhileAway(t, false) {
		t.Error("it fires after its end, and with no silence")
	}
}

func TestKnownIssueAPageThatACrashedAlertmanagerForgotStaysOpenIfItIsAcknowledgedMeanwhile(t *testing.T) {
	knownbug.Shows(t, !acknowledgedWhileAway(t, true), "it ended with no page before it, which Alertmanager tells no pager")
}

func TestKnownIssueAPageThatACrashedAlertmanagerForgotStaysOpenIfItEndsMeanwhile(t *testing.T) {
	delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Play(1, port...)
		m.answer(http.StatusServiceUnavailable)
		c.Play(25)
		m.crash()
		c.Play(3)
		m.expectEnds(t, critical)
		m.with(func() {
			knownbug.Shows(t, len(m.pages) == 1, "it ended with no page before it, which Alertmanager tells no pager")
		})
	})
}

// If they gossip, the second takes its alert for a new one, once the first has sent "resolved".
func TestKnownIssueAnAlertmanagerThatRestartsInTheLastFlushFiresAfterItsPeerHasResolved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a", "b")
		a, b := managers["a"], managers["b"]
		c.Lead()
		c.Go(n.Lead)
		c.Play(1, port...)
		c.Must(t, acknowledgement(1))
		c.Play(4*360, port...)
		c.Play(25)
		b.restart()
		for ended := false; !ended; a.with(func() { ended = len(a.ends) > 0 }) {
			time.Sleep(100 * time.Millisecond)
		}
		synctest.Wait()
		b.with(func() { b.silences = slices.Clone(a.silences) }) // The receipt reaches it.
		time.Sleep(time.Second)
		b.with(func() { knownbug.Shows(t, len(b.firing()) > 0, "it fires on the second, and has ended on the first") })
		time.Sleep(15 * time.Second)
		b.expect(t, nil, critical, critical)
	})
}

func TestKnownIssueACrashJustAfterALongAcknowledgedPageResolvedFiresItAgain(t *testing.T) {
	longAcknowledged(t, false, func(m *manager, _ func()) {
		time.Sleep(7 * time.Minute)
		m.expect(t, nil, critical)
		m.restart()
		m.with(func() { // It has only what it last saved: the silence, still in force.
			m.silences, m.silences[0].Status.State, m.silences[0].EndsAt = m.silences[:1], "", time.Now().Add(time.Hour)
		})
		time.Sleep(time.Minute)
		m.with(func() { knownbug.Shows(t, len(m.pages) > 1, "it has paged %q", m.pages) })
	})
}
