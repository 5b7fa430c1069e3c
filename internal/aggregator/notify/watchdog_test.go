package notify_test

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestSomeoneIsToldWhenIncidentsAreNotTracked(t *testing.T) {
	const stuck = "QuorvetNotTracking critical"
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return c.Head().Latest }) })
		c.Go(n.Lead)
		stop := c.Lead()
		c.Play(100)
		managers["a"].expect(t, nil)
		stop()
		c.Play(40)
		managers["a"].expect(t, []string{stuck}, stuck)
		c.Lead()
		c.Play(7)
		managers["a"].expect(t, nil, stuck)
	})
}

func TestAWatchdogThatWakesFromAFreezeGivesTheIncidentsTimeToCatchUp(t *testing.T) {
	for _, windows := range []int{40, 60, 200} {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			n, managers := newNotifier(t, c, "a")
			freeze := make(chan chan struct{}, 1)
			c.Go(func(ctx context.Context) {
				n.Watch(ctx, func(context.Context) int64 {
					select {
					case thaw := <-freeze:
						<-thaw
					default:
					}
					return c.Head().Latest
				})
			})
			c.Go(n.Lead)
			stop := c.Lead()
			c.Play(100)
			thaw := make(chan struct{})
			freeze <- thaw
			stop()
			c.Play(windows)
			close(thaw)
			c.Play(1)
			c.Lead()
			c.Play(7)
			managers["a"].expect(t, nil)
		})
	}
}

func TestANewClusterWithALagRaisesNoOutageBeforeItsFirstWindowIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		n.Schedule.Lag = 5 * time.Minute
		c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return 0 }) })
		time.Sleep(n.Schedule.Lag + 25*time.Second)
		managers["a"].expect(t, nil)
		time.Sleep(time.Minute)
		managers["a"].expect(t, []string{outage}, outage)
	})
}

func TestALongAcknowledgedOutageOfTheClusterEndsWithNoFurtherPage(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		for window := range 4 * 360 {
			time.Sleep(time.Until(incidentstest.Schedule.Close(c.Head().Last + 3)))
			if c.Play(1); window == 0 {
				c.Must(t, acknowledgement(1))
			}
		}
		c.Play(21)
		m.expect(t, nil, outage)
	})
}

func TestALongOutageIsNotRecovery(t *testing.T) {
	lengthy.Test(t)
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		c.Lead()
		stop := c.Go(n.Lead)
		c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return c.Head().Latest }) })
		c.Play(1, port...)
		stop()
		time.Sleep(9 * time.Hour)
		managers["a"].expect(t, []string{outage, critical}, critical, outage)
		managers["a"].expectTickets(t, []string{warning}, warning)
	})
}

func TestALeaderLeavesAWatchdogsAlertAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		c.Lead()
		c.Go(n.Lead)
		c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return 0 }) }) // It is cut off.
		c.Play(30)
		managers["a"].expect(t, []string{outage}, outage)
	})
}

func TestTheEndOfOneOutageDoesNotEndAWatchdogsNextAlert(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		c.Lead()
		c.Go(n.Lead)
		time.Sleep(time.Minute)
		c.Play(30)
		managers["a"].expect(t, nil, outage)
		c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return 0 }) }) // It is cut off.
		c.Play(30)
		managers["a"].expect(t, []string{outage}, outage, outage)
	})
}

func TestAStallAfterAnAcknowledgedOutagePagesAgain(t *testing.T) {
	for _, calm := range []int{10, 21} { // The outage is recovering, or has just ended.
		delivering(t, func(t *testing.T, c *site, m *manager) {
			time.Sleep(time.Minute)
			c.Play(1)
			c.Must(t, acknowledgement(1))
			m.expect(t, nil, outage)
			c.watch()
			c.watch()
			c.Play(calm + 5)
			c.stop()
			time.Sleep(30 * time.Minute)
			m.expect(t, []string{outage}, outage, outage)
		})
	}
}

func TestAWatchdogsPageEndsThoughAlertmanagerCrashes(t *testing.T) {
	for _, away := range []time.Duration{0, time.Hour} {
		for _, after := range []time.Duration{0, 40 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				c := incidentstest.New(t)
				n, managers := newNotifier(t, c, "a")
				m, rejoins := managers["a"], time.Now().Add(3*time.Minute)
				c.Go(func(ctx context.Context) {
					n.Watch(ctx, func(context.Context) int64 {
						if time.Now().Before(rejoins) {
							return 0
						}
						return incidentstest.Schedule.LastClosed(time.Now())
					})
				})
				time.Sleep(time.Until(rejoins) + after)
				m.expectOpen(t, outage)
				m.crash()
				m.answer(http.StatusBadGateway)
				time.Sleep(away)
				m.answer(0)
				time.Sleep(2 * time.Minute)
				m.expectOpen(t)
			})
		}
	}
}

func TestAWatchdogsPageEndsThoughItsAggregatorRestartsToo(t *testing.T) {
	for crashes, pages := range map[bool][]string{false: {outage}, true: {outage, outage}} {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			n, managers := newNotifier(t, c, "a")
			m := managers["a"]
			n.WatchdogFile = filepath.Join(t.TempDir(), "watchdog.json")
			stop := c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return 0 }) })
			for range 2 { // The second time, nothing is left to end.
				time.Sleep(3 * time.Minute)
				if stop(); crashes {
					m.crash()
				}
				stop = c.Go(func(ctx context.Context) {
					n.Watch(ctx, func(context.Context) int64 { return incidentstest.Schedule.LastClosed(time.Now()) })
				})
			}
			m.expect(t, nil, pages...)
			m.expectOpen(t)
		})
	}
}

// outlast plays the windows that were missed, and enough others for the outage's page to end.
func (s *site) outlast() {
	s.failOver()
	s.Play(int(incidentstest.Schedule.LastClosed(time.Now())-s.Head().Last) + 30)
}

// Two voters can die just after a commit that the third has not heard of.
func TestAnOutagePagesOnceThoughItsWatchdogsMissedTheLastWindows(t *testing.T) {
	for _, missed := range [][]int64{{0}, {1}, {1, 0}, {0, 1}} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			for _, behind := range missed {
				known := c.Head().Last + 60 - behind
				c.Go(func(ctx context.Context) {
					c.notifier.Watch(ctx, func(context.Context) int64 {
						if latest := c.Head().Latest; latest > known+behind {
							return latest
						}
						return min(known, c.Head().Latest)
					})
				})
				time.Sleep(time.Second / 3)
			}
			c.Play(60)
			c.stop()
			time.Sleep(5 * time.Minute)
			m.expect(t, []string{outage}, outage)
			c.outlast()
			m.expect(t, nil, outage)
		})
	}
}

func TestAStallAfterAnAcknowledgedOutagePagesOnlyOnceMore(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		time.Sleep(time.Minute)
		c.Play(1)
		c.Must(t, acknowledgement(1))
		c.watch()
		c.Play(15)
		c.stop()
		time.Sleep(2 * time.Minute)
		c.outlast()
		m.expect(t, nil, outage, outage)
	})
}

func TestAnOutagePagesBesideTheOldAlertOfAWatchdogThatIsCutOff(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Go(func(ctx context.Context) { c.notifier.Watch(ctx, func(context.Context) int64 { return 0 }) })
		c.watch()
		c.Play(30)
		c.stop()
		time.Sleep(2 * time.Minute)
		m.expect(t, []string{outage, outage}, outage, outage)
		c.outlast()
		m.expect(t, []string{outage}, outage, outage)
	})
}

// All outages are of one group. Alertmanager passes an end on again if another alert of its group is firing.
func TestANewLeaderDoesNotRepeatAnEndThatHasSettled(t *testing.T) {
	withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
		time.Sleep(time.Minute)
		c.Play(40)
		c.watch()
		c.stop()
		time.Sleep(time.Minute)
		c.failOver()
		time.Sleep(time.Minute)
		for host, m := range c.managers {
			m.expect(t, []string{outage}, outage, outage)
			m.with(func() {
				if len(m.ends) != 1 {
					t.Errorf("%s was sent the ends %q", host, m.ends)
				}
			})
		}
	})
}
