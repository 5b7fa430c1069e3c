package notify_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
)

// Release 0.4.0 has paged for an incident, and the cluster is upgraded.
func TestAnUpgradeMissesNoPageAndLeavesNoneOpen(t *testing.T) {
	t.Parallel()
	for _, acknowledged := range []bool{false, true} {
		for name, meanwhile := range map[string]func(*manager){"runs on": func(*manager) {}, "restarts": (*manager).restart, "crashes": (*manager).crash} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := incidentstest.New(t)
					n, managers := newNotifier(t, c, "a")
					m := managers["a"]
					c.Lead()
					c.Play(3, port...)
					sent := alert{
						Labels:   map[string]string{"alertname": "QuorvetFault", "cluster": "test", "severity": "critical", "incident": "1", "region": "region-0"},
						StartsAt: time.Now(), UpdatedAt: time.Now(), EndsAt: time.Now().Add(4 * time.Hour),
					}
					m.with(func() { m.alerts[sent.key()] = sent })
					theirs := []managerSilence{
						{ID: "a person's", CreatedBy: "ada", Matchers: []matcher{{"cluster", "test"}, {"incident", "9"}}},
						{ID: "another cluster's", CreatedBy: "quorvet", Matchers: []matcher{{"cluster", "other"}}},
					}
					m.with(func() { m.silences = slices.Clone(theirs) })
					open := []string{critical, warning}
					if acknowledged {
						c.Must(t, acknowledgement(1))
						m.with(func() {
							m.silences = append(m.silences, managerSilence{ID: "ours", CreatedBy: "quorvet", Matchers: []matcher{{"cluster", "test"}, {"incident", "1"}, {"severity", "critical"}, {"page", ""}}})
						})
						open = open[1:]
					}
					meanwhile(m)
					c.Go(n.Lead)
					c.Play(3, port...)
					if m.expectOpen(t, open...); name != "crashes" && len(of("critical", m.pages)) != 1 {
						t.Errorf("the pages are %q", m.pages)
					}
					c.Play(20)
					if m.expectOpen(t); len(m.silences) != len(theirs) {
						t.Errorf("the silences are %v", m.silences)
					}
				})
			})
		}
	}
}

// Releases up to 0.3.0 did not store that an incident was muted, and the new tracker may be slower than the notifier to start.
func TestAnUpgradeDoesNotPageForASilencedIncident(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		m := managers["a"]
		stop := c.Lead()
		c.Play(3, port...)
		stop()
		c.Must(t, silence(5*time.Minute, incident.Place{Node: "node-0"}))
		c.Go(n.Lead)
		c.Play(3, port...)
		c.Lead()
		if c.Play(3, port...); len(m.pages) > 0 {
			t.Errorf("the pages are %q", m.pages)
		}
		if c.Play(40, port...); len(of("critical", m.pages)) != 1 {
			t.Errorf("after the silence, the pages are %q", m.pages)
		}
	})
}

// Alertmanager repeats a group's firing alerts with each end. So the old page must end with the new one's start, or the pager rings twice.
func TestAnAcknowledgedPageOfAnOldReleaseEndsAsTheNextBegins(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		m := managers["a"]
		c.Lead()
		c.Play(3, port...)
		sent := alert{
			Labels:   map[string]string{"alertname": "QuorvetFault", "cluster": "test", "severity": "critical", "incident": "1", "region": "region-0"},
			StartsAt: time.Now(), UpdatedAt: time.Now(), EndsAt: time.Now().Add(4 * time.Hour),
		}
		m.with(func() { m.alerts[sent.key()] = sent })
		c.Must(t, acknowledgement(1))
		miss(t, &site{Cluster: c}, 120)
		time.Sleep(9 * time.Second)
		c.Go(n.Lead)
		c.Play(1, port...)
		time.Sleep(time.Second)
		synctest.Wait()
		if now := time.Now(); m.find(critical).firing(now) || !m.find(secondPage).firing(now) {
			t.Errorf("the old page is %v, and the new one %v", m.find(critical), m.find(secondPage))
		}
		c.Play(30)
		m.expectOpen(t)
	})
}
