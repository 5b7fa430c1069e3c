package notify_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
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
