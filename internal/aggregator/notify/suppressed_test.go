package notify_test

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func (m *manager) silenceIncident(number string) {
	m.with(func() { m.silences = []managerSilence{{Matchers: []matcher{{Name: "incident", Value: number}}}} })
}

func TestAPageThatIsSilencedInAlertmanagerEndsAtThePagerAfterThatSilence(t *testing.T) {
	for _, elections := range []bool{false, true} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			c.Play(3, port...)
			m.silenceIncident("1")
			for range 5 {
				if c.Play(10); elections {
					c.failOver()
				}
			}
			m.with(func() { m.silences = nil })
			c.Play(6)
			m.expect(t, nil, critical)
			m.expectOpen(t)
		})
	}
}

func TestAPageThatAlertmanagerSilencedFromItsStartNeverRings(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		m.silenceIncident("1")
		c.Play(3, port...)
		c.Play(20)
		m.with(func() { m.silences = nil })
		c.Play(12)
		m.expect(t, nil)
		m.expectOpen(t)
	})
}

// For a moment, one Alertmanager is known to have the page firing, and the other still to have it silenced.
func TestPagingGoesOnAfterAnAcknowledgementThatCloselyFollowsASilenceInAlertmanager(t *testing.T) {
	for _, slow := range []string{"a", "b"} {
		withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
			c.limitCommits(t, 100)
			for _, m := range c.managers {
				m.silenceIncident("1")
			}
			c.Play(4, port...)
			for name, m := range c.managers {
				m.with(func() {
					if m.silences = nil; name == slow {
						m.delay = 100 * time.Millisecond
					}
				})
			}
			c.Must(t, acknowledgement(1))
			c.Play(30)
			c.Play(3, port...)
			c.managers["a"].expect(t, []string{secondPage}, critical, secondPage)
		})
	}
}

// limitCommits starts a leader that fails the test if it does not come to rest.
func (s *site) limitCommits(t *testing.T, left int) {
	s.stop()
	s.notifier.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
		if left--; left < 0 {
			t.Error("the leader keeps rewriting the outbox")
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return s.Runner.Commit(ctx, command)
	}
	s.stop = s.Go(s.notifier.Lead)
}

// The muted hours last from the fifth minute to the fifteenth.
func TestAPageThatEndsInMutedHoursEndsAtThePagerAfterThem(t *testing.T) {
	lengthy.Test(t)
	for _, story := range []struct {
		fails, taken int
		pages        []string
	}{{3, 28, []string{critical}}, {3, 29, []string{critical}}, {3, 30, []string{critical}}, {29, 40, []string{critical}}, {3, 89, []string{critical}}, {40, 50, nil}} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			m.with(func() { m.quiet = [2]time.Time{time.Now().Add(5 * time.Minute), time.Now().Add(15 * time.Minute)} })
			c.Play(story.fails - 1)
			c.Play(story.taken-story.fails+1, port...)
			c.Must(t, acknowledgement(1))
			c.Play(10, port...)
			c.failOver()
			c.Play(90-story.taken, port...)
			m.expect(t, nil, story.pages...)
			m.expectOpen(t, warning)
		})
	}
}

func (m *manager) silencePages() {
	m.with(func() { m.silences = []managerSilence{{Matchers: []matcher{{Name: "severity", Value: "critical"}}}} })
}

// The silence begins in the outage, or just after it. A leader that returns takes the page over, unless the watchdog was only cut off.
func TestAWatchdogsPageThatIsSilencedInAlertmanagerEndsAfterThatSilence(t *testing.T) {
	lengthy.Test(t)
	for _, cutOff := range []bool{false, true} {
		for _, silencedAfter := range []int{0, 2} {
			delivering(t, func(t *testing.T, c *site, m *manager) {
				var frozen atomic.Int64
				c.Go(func(ctx context.Context) {
					c.notifier.Watch(ctx, func(context.Context) int64 { return cmp.Or(frozen.Load(), c.Head().Latest) })
				})
				c.Play(3)
				frozen.Store(c.Head().Latest)
				if cutOff {
					c.Play(12)
				} else {
					miss(t, c, 12)
				}
				frozen.Store(0)
				c.Play(silencedAfter)
				m.silencePages()
				c.Play(60)
				m.with(func() { m.silences = nil })
				c.Play(20)
				m.expect(t, nil, outage)
				m.expectOpen(t)
			})
		}
	}
}

func TestAWatchdogsPageThatAlertmanagerSilencedFromItsStartNeverRings(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.watch()
		m.silencePages()
		c.Play(3)
		miss(t, c, 12)
		c.Play(30)
		m.with(func() { m.silences = nil })
		c.Play(20)
		m.expect(t, nil)
	})
}

// rewriteNotices changes those of the first incident while no leader sends, as a restore or an upgrade does.
func (s *site) rewriteNotices(t *testing.T, change func([]state.Notice) []state.Notice) {
	s.stop()
	outbox := must.Get(s.Outbox())
	outbox.Notices[1] = change(outbox.Notices[1])
	s.Must(t, (*state.SetNotices)(&outbox))
	s.Play(20)
	s.failOver()
}

func TestASilencedPageThatARestoreHasLostEndsAfterThatSilence(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		m.silencePages()
		c.rewriteNotices(t, func([]state.Notice) []state.Notice { return nil })
		c.Play(60)
		m.with(func() { m.silences = nil })
		c.Play(20)
		m.expect(t, nil, critical)
		m.expectOpen(t)
	})
}

// The pager is muted from the fifth minute to the fifteenth. The other route must not wait for that.
func TestAPagerThatIsMutedBesideAnotherRouteGetsItsEnd(t *testing.T) {
	lengthy.Test(t)
	for _, story := range []struct {
		fails, taken int
		pages        []string
	}{{3, 20, []string{critical}}, {3, 29, []string{critical}}, {3, 40, []string{critical}}, {3, 85, []string{critical}}, {40, 50, nil}} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			m.with(func() {
				m.copies, m.quiet = true, [2]time.Time{time.Now().Add(5 * time.Minute), time.Now().Add(15 * time.Minute)}
			})
			c.Play(story.fails - 1)
			c.Play(story.taken-story.fails+1, port...)
			c.Must(t, acknowledgement(1))
			c.Play(1, port...)
			m.expect(t, nil, story.pages...)
			c.failOver()
			c.Play(115-story.taken, port...)
			m.expect(t, nil, story.pages...)
			m.expectOpen(t, warning)
			if page := must.Get(c.Outbox()).Notices[1][0]; page.State != state.NoticeEnded || page.OpenAt != 0 {
				t.Errorf("%+v: the page is left as %+v", story, page)
			}
		})
	}
}
