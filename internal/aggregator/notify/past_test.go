package notify_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

func TestAnOutageThatIsFoundAfterwardsRingsAndEndsUnlessItWasSilenced(t *testing.T) {
	for silenced, want := range map[bool][]string{false: {critical}, true: nil} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			if c.Play(2); silenced {
				c.Must(t, &state.AddSilence{Silence: incident.Silence{From: time.Now(), Until: time.Now().Add(time.Minute), Reason: "work", Created: incident.Stamp{By: "ana", At: time.Now()}}})
			}
			window := c.Decide(nil, nil, port)
			c.Must(t, &state.Miss{Window: window})
			c.Play(20)
			c.Late(window, port...)
			c.Play(2)
			c.stop()
			c.failOver()
			c.Play(30)
			m.expect(t, nil, want...)
			m.expectOpen(t)
		})
	}
}

func TestANewLeaderDoesNotRingAgainForAnOutageOfHoursAgo(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(2)
		var windows []int64
		for range 2 {
			window := c.Decide(nil, nil, port)
			c.Must(t, &state.Miss{Window: window})
			windows = append(windows, window)
		}
		c.Play(incident.Reopen)
		for _, window := range windows {
			c.Late(window, port...)
			c.Play(30)
			c.stop()
			c.failOver()
		}
		m.expect(t, nil, critical)
	})
}
