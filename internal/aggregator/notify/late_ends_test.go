package notify_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// That release did not store whether a page had rung before its silence.
func TestAPageThatWasSilencedInAlertmanagerBeforeAnUpgradeFrom050Ends(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		m.silencePages()
		c.rewriteNotices(t, func(notices []state.Notice) []state.Notice {
			for at := range notices {
				notices[at].Heard, notices[at].Followed = false, false
			}
			return notices
		})
		c.Play(60)
		m.with(func() { m.silences = nil })
		c.Play(20)
		m.expect(t, nil, critical)
		m.expectOpen(t)
	})
}

// endInMutedHours ends a page while one of its two routes is muted, and returns how often the other has rung.
func endInMutedHours(t *testing.T, repeat time.Duration, meanwhile func(*site, *manager)) (rings int) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		m.with(func() {
			m.copies, m.repeat, m.quiet = true, repeat, [2]time.Time{time.Now().Add(time.Minute), time.Now().Add(8 * time.Minute)}
		})
		c.Play(3, port...)
		c.Play(35)
		meanwhile(c, m)
		c.Play(30)
		m.expectOpen(t)
		m.with(func() { rings = m.copyRings })
	})
	return rings
}

func TestARouteBesideAMutedOneDoesNotHearAnEndedPageAgain(t *testing.T) {
	for name, meanwhile := range map[string]func(*site, *manager){
		"calm":         func(*site, *manager) {},
		"a new leader": func(c *site, _ *manager) { c.failOver() },
	} {
		if rings := endInMutedHours(t, time.Hour, meanwhile); rings != 1 {
			t.Errorf("%s: the other route rang %d times", name, rings)
		}
	}
}

func TestAMutedRouteGetsItsEndThoughAlertmanagerHasForgottenThePage(t *testing.T) {
	endInMutedHours(t, 2*time.Minute, func(*site, *manager) {})
	endInMutedHours(t, time.Hour, func(_ *site, m *manager) { m.crash() })
}

func TestAPageEndsThoughAlertmanagerCrashesWithItsEndLongUndelivered(t *testing.T) {
	for name, story := range map[string]struct {
		turn           time.Duration
		refused, taken int // windows
		pages          []string
	}{
		"the receiver refuses it":       {refused: 40, pages: []string{critical, critical}},
		"it is still to have its turn":  {turn: 5 * time.Minute, taken: 20, pages: []string{critical, critical}},
		"the receiver takes it at last": {refused: 40, taken: 10, pages: []string{critical}},
	} {
		t.Run(name, func(t *testing.T) {
			delivering(t, func(t *testing.T, c *site, m *manager) {
				m.with(func() { m.turn, m.refusing = story.turn, true })
				c.Play(3, port...)
				c.Must(t, acknowledgement(1))
				c.Play(story.refused, port...)
				m.with(func() { m.refusing = story.taken == 0 })
				c.Play(story.taken, port...)
				m.crash()
				m.with(func() { m.refusing = false })
				c.Play(40, port...)
				m.expect(t, nil, story.pages...)
				m.expectOpen(t, warning)
			})
		})
	}
}

// That it rings again is a limit: see gossip_integration_test.go.
func TestAPageThatAGossipingAlertmanagerRangAgainEndsOnceThatIsReached(t *testing.T) {
	withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
		a, b := c.managers["a"], c.managers["b"]
		a.with(func() { b.told, b.open = a.told, a.open })
		c.Play(3, port...)
		b.answer(stopped)
		c.Must(t, acknowledgement(1))
		c.Play(30, port...)
		b.answer(0)
		c.Play(6, port...)
		b.expectOpen(t, warning)
	})
}
