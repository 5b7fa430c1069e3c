package notify_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAClustersFirstAlertmanagerIsPagedOnlyForLiveIncidents(t *testing.T) {
	withSite(t, nil, func(t *testing.T, c *site) {
		c.Play(3, port...)
		c.Play(30)
		if notices := must.Get(c.Outbox()).Notices; len(notices) > 0 {
			t.Errorf("the outbox keeps %+v for nobody", notices)
		}
		c.Play(3, port...)
		c.stop()
		n, managers := newNotifier(t, c.Cluster, "a")
		c.Go(n.Lead)
		c.Play(12, port...)
		managers["a"].expect(t, []string{critical}, critical)
	})
}

func TestAnIncidentThatKeptReturningHasOneLatePageUnlessSomeoneKnows(t *testing.T) {
	for acknowledged, want := range map[bool][]string{false: {secondPage}, true: nil} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			m.answer(stopped)
			c.Play(8)
			c.Play(3, port...)
			c.Play(20)
			c.Play(3, port...)
			if c.Play(60); acknowledged {
				c.Must(t, acknowledgement(1))
			}
			c.Play(1)
			m.answer(0)
			c.Play(12)
			m.expect(t, nil, want...)
		})
	}
}

// The page begins before any request has failed.
func TestTheFirstPageThatFindsAlertmanagerAwayIsDroppedOnceAcknowledged(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(2)
		time.Sleep(9 * time.Second)
		m.answer(stopped)
		c.Play(3, port...)
		c.Must(t, acknowledgement(1))
		c.Play(3, port...)
		m.answer(0)
		c.Play(12, port...)
		m.expect(t, nil)
		m.expectOpen(t, warning)
	})
}

func TestAPageOutlastsAMonthWithoutContact(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		c.stop()
		time.Sleep(30 * 24 * time.Hour)
		m.expectOpen(t, critical, warning)
		c.Must(t, acknowledgement(1))
		c.failOver()
		time.Sleep(time.Minute)
		m.expectOpen(t, warning)
	})
}

// A proxy fails the posts, or all requests, though Alertmanager takes them. What is left is a limit (limits_test.go).
func TestAPageThatRangThoughItsPostFailedEnds(t *testing.T) {
	for _, status := range []int{http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout} {
		for _, failingSince := range []int{0, 4} {
			for _, readsWork := range []bool{true, false} {
				looksDown := !readsWork && (status == http.StatusBadGateway || status == http.StatusServiceUnavailable)
				delivering(t, func(t *testing.T, c *site, m *manager) {
					c.Play(2)
					time.Sleep(9 * time.Second)
					m.with(func() { m.status, m.anyway, m.readsWork = status, true, readsWork })
					c.Play(failingSince)
					c.Play(3, port...)
					m.expect(t, []string{critical}, critical)
					m.with(func() { m.status, m.anyway, m.readsWork = stopped, false, false })
					if !looksDown {
						m.crash()
					}
					c.Must(t, acknowledgement(1))
					c.Play(3, port...)
					m.answer(0)
					c.Play(12, port...)
					m.expectOpen(t, warning)
				})
			}
		}
	}
}

func TestAnAcknowledgedPageStaysQuietWhenAlertmanagerReturnsBehindAProxy(t *testing.T) {
	for name, story := range map[string]func(*testing.T, *site, *manager, int){
		"a resolved incident": func(t *testing.T, c *site, m *manager, status int) {
			m.answer(status)
			c.Play(8)
			c.Play(3, port...)
			c.Must(t, acknowledgement(1))
			c.Play(60)
		},
		"one that kept returning": func(t *testing.T, c *site, m *manager, status int) {
			m.answer(status)
			c.Play(8)
			c.Play(3, port...)
			c.Play(20)
			c.Play(3, port...)
			c.Play(60)
			c.Must(t, acknowledgement(1))
			c.Play(1)
		},
		"one that began before any request had failed": func(t *testing.T, c *site, m *manager, status int) {
			c.Play(2)
			time.Sleep(9 * time.Second)
			m.answer(status)
			c.Play(3, port...)
			c.Must(t, acknowledgement(1))
			c.Play(3, port...)
		},
	} {
		for _, status := range []int{http.StatusBadGateway, http.StatusServiceUnavailable} {
			delivering(t, func(t *testing.T, c *site, m *manager) {
				story(t, c, m, status)
				m.answer(0)
				c.Play(12)
				m.with(func() {
					if rang := of("critical", m.pages); len(rang) > 0 {
						t.Errorf("%s, with %d: the pager rang for %q", name, status, rang)
					}
				})
			})
		}
	}
}
