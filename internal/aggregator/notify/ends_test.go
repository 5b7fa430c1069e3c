package notify_test

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// ways are those in which a page ends. Each returns the lines that are still faulty, and what is then open at the receivers.
var ways = map[string]func(*testing.T, *site) (faulty []uint32, open []string){
	"resolved": func(_ *testing.T, c *site) ([]uint32, []string) {
		c.Play(18)
		return nil, nil
	},
	"acknowledged": func(t *testing.T, c *site) ([]uint32, []string) {
		c.Must(t, acknowledgement(1))
		return port, []string{warning}
	},
	"silenced": func(t *testing.T, c *site) ([]uint32, []string) {
		c.Must(t, silence(48*time.Hour, incident.Place{}))
		return port, nil
	},
}

// eachWay runs a test for each way, with and without a change of leader, on an incident that has paged.
func eachWay(t *testing.T, hosts []string, test func(t *testing.T, c *site, end func(), play func(windows int), done func())) {
	t.Parallel()
	for name, way := range ways {
		for leader, changes := range map[string]bool{"": false, " under a new leader": true} {
			t.Run(name+leader, func(t *testing.T) {
				withSite(t, hosts, func(t *testing.T, c *site) {
					faulty, open := port, []string(nil)
					c.Play(3, faulty...)
					test(t, c, func() {
						if faulty, open = way(t, c); changes {
							synctest.Wait()
							c.failOver()
						}
						synctest.Wait()
					}, func(windows int) { c.Play(windows, faulty...) }, func() {
						t.Helper()
						c.managers["a"].expectOpen(t, open...)
					})
				})
			})
		}
	}
}

func TestAnEndIsSentAtOnceAndPagesNobody(t *testing.T) {
	eachWay(t, []string{"a"}, func(t *testing.T, c *site, end func(), play func(int), done func()) {
		end()
		c.managers["a"].expect(t, nil, critical)
		play(30)
		c.managers["a"].expect(t, nil, critical)
		done()
	})
}

func TestAPageThatACrashedAlertmanagerForgotEnds(t *testing.T) {
	lengthy.Test(t)
	eachWay(t, []string{"a"}, func(_ *testing.T, c *site, end func(), play func(int), done func()) {
		m := c.managers["a"]
		m.answer(http.StatusBadGateway)
		m.crash()
		end()
		play(5 * 360) // longer than Alertmanager would have kept the alert
		m.answer(0)
		play(3)
		done()
	})
}

// No request fails, so only the start that Alertmanager states shows the crash.
func TestAPageEndsWheneverAlertmanagerCrashesAroundItsEnd(t *testing.T) {
	lengthy.Test(t)
	for _, after := range []time.Duration{-1, 0, 5 * time.Second, 12 * time.Second, 50 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			eachWay(t, []string{"a"}, func(_ *testing.T, c *site, end func(), play func(int), done func()) {
				m := c.managers["a"]
				if after < 0 {
					m.crash()
				}
				end()
				for range 2 { // The second crash comes as it makes up for the first.
					time.AfterFunc(max(after, 0), m.crash)
					play(2)
				}
				play(12)
				done()
			})
		})
	}
}

func TestARestartWellAfterAnEndPagesNobody(t *testing.T) {
	eachWay(t, []string{"a"}, func(t *testing.T, c *site, end func(), play func(int), done func()) {
		m := c.managers["a"]
		m.save()
		end()
		play(7)
		m.crash()
		play(12)
		m.expect(t, nil, critical)
		done()
	})
}

func TestAnAlertmanagerThatRestartsDoesNotFireWhatItsPeerHasEnded(t *testing.T) {
	eachWay(t, []string{"a", "b"}, func(t *testing.T, c *site, end func(), play func(int), done func()) {
		end()
		c.managers["b"].crash()
		play(12)
		for _, m := range c.managers {
			m.expect(t, nil, critical)
		}
		done()
	})
}

func TestAPeerEndsThePageOfAnAlertmanagerThatIsGone(t *testing.T) {
	t.Parallel()
	withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
		a, b := c.managers["a"], c.managers["b"]
		b.answer(http.StatusBadGateway)
		time.Sleep(20 * time.Second)
		b.with(func() { b.open = a.open }) // They have the same receivers.
		c.Play(5, port...)
		a.answer(http.StatusBadGateway)
		c.Play(20)
		b.answer(0)
		c.Play(3)
		b.expectOpen(t)
	})
}

func TestAnEndThatWasMissedIsSentAtOnce(t *testing.T) {
	lengthy.Test(t)
	eachWay(t, []string{"a"}, func(t *testing.T, c *site, end func(), play func(int), done func()) {
		m := c.managers["a"]
		m.answer(http.StatusBadGateway)
		end()
		play(360)
		m.answer(0)
		time.Sleep(2 * time.Second)
		m.expect(t, nil, critical)
		play(2)
		done()
	})
}

func TestAnAlertmanagerThatCannotBeAskedIsTakenToHaveCrashed(t *testing.T) {
	eachWay(t, []string{"a"}, func(_ *testing.T, c *site, end func(), play func(int), done func()) {
		m := c.managers["a"]
		m.with(func() { m.postOnly = true })
		play(4)
		m.answer(http.StatusBadGateway)
		m.crash()
		end()
		play(2)
		m.answer(0)
		play(3)
		done()
	})
}

func TestAPageEndsWhateverAlertmanagersClockSays(t *testing.T) {
	eachWay(t, []string{"a"}, func(_ *testing.T, c *site, end func(), play func(int), done func()) {
		m := c.managers["a"]
		m.with(func() { m.behind = 3 * time.Minute })
		m.crash()
		end()
		play(24)
		done()
	})
}

func TestAnEndIsSentOnceUnlessAlertmanagerRestarts(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1, port...)
		for range 2 {
			c.Play(40)
			m.with(func() {
				if want := []string{critical, warning}; !slices.Equal(m.ends, want) {
					t.Errorf("it was told of the ends %q, want %q", m.ends, want)
				}
			})
			m.restart()
		}
	})
}

// What it saved says that the first page is firing still.
func TestAReturningFaultPagesThoughAlertmanagerForgotItsEnd(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1, port...)
		m.save()
		c.Play(30)
		m.crash()
		c.Play(1, port...)
		m.expect(t, []string{secondPage}, critical, secondPage)
	})
}

func TestTheOutboxEmpties(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, _ *manager) {
		c.Play(1, port...)
		c.Play(4*360 + 30)
		if outbox := must.Get(c.Outbox()); len(outbox.Notices) > 0 {
			t.Errorf("%+v", outbox)
		}
	})
}

func TestAnAlertOfNoIncidentIsEndedUnlessItIsAnothers(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		now := time.Now()
		m.mu.Lock()
		for _, labels := range []map[string]string{
			{"alertname": "QuorvetFault", "cluster": "test", "severity": "critical", "incident": "7"},
			{"alertname": "QuorvetFault", "cluster": "other", "severity": "critical", "incident": "8"},
			{"alertname": "DiskFull", "cluster": "test"},
		} {
			a := alert{Labels: labels, StartsAt: now, UpdatedAt: now, EndsAt: now.Add(time.Hour)}
			m.alerts[a.key()] = a
		}
		m.mu.Unlock()
		c.Play(3)
		m.expectOpen(t, "DiskFull", "QuorvetFault critical 8")
	})
}

func TestAnAlertThatArrivesAfterItsEndIsEndedAgain(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1, port...)
		late := m.find(critical)
		c.Play(40)
		m.with(func() { m.alerts[late.key()] = late })
		c.Play(3)
		m.expect(t, nil, critical, critical)
		m.expectOpen(t)
	})
}

func TestAPageGetsPastALimitThatTicketsHaveFilled(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		const page = "QuorvetFault_3 critical 3 2"
		m.with(func() { m.limit = 2 })
		c.Play(1, 3000, 5000)
		c.Play(1, append(port, 3000, 5000)...)
		if m.expect(t, []string{page}, page); len(c.notifier.Dropping()) != 1 {
			t.Error("nothing says that the third ticket is dropped")
		}
		c.Play(30)
		if m.expectOpen(t); len(c.notifier.Dropping()) != 0 {
			t.Error(c.notifier.Dropping())
		}
	})
}

func TestAnAlertmanagerThatWasCutOffAsAPageBeganIsNoWitness(t *testing.T) {
	withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
		a, b := c.managers["a"], c.managers["b"]
		b.with(func() { b.open, b.status = a.open, http.StatusBadGateway })
		c.Play(1, port...)
		a.answer(http.StatusBadGateway)
		a.crash()
		c.Must(t, acknowledgement(1))
		synctest.Wait()
		b.answer(0)
		c.Play(12, port...)
		b.expectOpen(t, warning)
	})
}

func TestAWitnessThatHasEndedAPageCannotEndItsRepeat(t *testing.T) {
	withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
		a, b := c.managers["a"], c.managers["b"]
		b.with(func() { b.open, b.status = a.open, http.StatusBadGateway })
		c.Play(3, port...)
		c.Must(t, acknowledgement(1))
		c.Play(2, port...)
		a.answer(http.StatusBadGateway)
		c.Play(2, port...)
		b.answer(0)
		c.Play(1, port...)
		b.expectOpen(t, critical, warning)
		b.answer(http.StatusBadGateway)
		a.answer(0)
		c.Play(12, port...)
		a.expectOpen(t, warning)
	})
}

func TestANewLeaderHearsFromEveryAlertmanagerBeforeItFiresAnEndedPageAgain(t *testing.T) {
	withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
		a, b := c.managers["a"], c.managers["b"]
		c.Play(3, port...)
		b.restart()
		c.Must(t, acknowledgement(1))
		c.Play(2, port...)
		a.with(func() { a.delay = 100 * time.Millisecond })
		c.failOver()
		c.Play(9, port...)
		a.expect(t, nil, critical)
	})
}
