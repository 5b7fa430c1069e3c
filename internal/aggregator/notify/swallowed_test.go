package notify_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func (m *manager) expireSilences() {
	m.with(func() {
		for at := range m.silences {
			m.silences[at].Status.State, m.silences[at].EndsAt = "expired", m.now()
		}
	})
}

// The silence begins before the end's turn or after it, is short or long, and the leader may change at any point.
func TestASilenceInAlertmanagerJustAfterAPagesEndDoesNotSwallowIt(t *testing.T) {
	for seed := range uint64(40) {
		draw := rand.New(rand.NewPCG(seed, 0))
		delivering(t, func(t *testing.T, c *site, m *manager) {
			perhapsFailOver := func() {
				if draw.IntN(3) == 0 {
					c.failOver()
				}
			}
			c.Play(3, port...)
			c.Must(t, acknowledgement(1))
			time.Sleep(time.Duration(1+draw.IntN(14)) * time.Second)
			m.silencePages()
			perhapsFailOver()
			c.Play([]int{1, 2, 5, 30}[draw.IntN(4)], port...)
			perhapsFailOver()
			m.expireSilences()
			perhapsFailOver()
			c.Play(20, port...)
			m.expect(t, nil, critical)
			if m.expectOpen(t, warning); t.Failed() {
				t.Fatal("seed", seed)
			}
		})
	}
}

// Alertmanager would repeat the end's whole group, which may have a newer page.
func TestANewLeaderDoesNotSendAnEndAgainThatIsYetToSettle(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		c.Must(t, acknowledgement(1))
		c.Play(3, port...)
		c.failOver()
		c.Play(20, port...)
		m.expectOpen(t, warning)
		m.with(func() {
			if ends := strings.Join(m.ends, ", "); ends != critical {
				t.Errorf("it was sent the ends %s", ends)
			}
		})
	})
}

func TestAnEndIsNotSentAgainBesideALaterPageOfItsGroup(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		c.Must(t, acknowledgement(1))
		time.Sleep(12 * time.Second)
		m.silencePages()
		c.Play(30)
		c.Play(3, port...)
		m.expireSilences()
		c.Play(20, port...)
		m.expectOpen(t, secondPage, "QuorvetFault warning 1 2")
		m.with(func() {
			if ends := of("critical", m.ends); len(ends) != 1 {
				t.Errorf("it was sent the ends %q", ends)
			}
		})
	})
}
