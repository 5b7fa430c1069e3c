package incidents_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARestoreIssuesNoNumberTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		stop := c.Lead()
		c.Play(3, port...)
		backup := c.Restarted(t)
		// The second round restores the same backup again.
		for round := range 2 {
			c.Play(3, incidentstest.Lines(4800+960*round, 48, 1)...)
			stop()
			seen, lost := must.Get(c.LastEvent()), must.Get(c.Tracking()).Next-1

			c.Replica = backup.Restarted(t)
			c.Runner.Store = c.Store
			now := incidentstest.Schedule.At(time.Now())
			c.Must(t, &state.Restore{}, &state.Resume{Through: now, NowMS: time.Now().UnixMilli()})
			stop = c.Lead()
			c.Play(1, 9000)
			if news := must.Get(c.Events(seen, 10)); len(news) == 0 || news[0].Incident <= lost {
				t.Fatalf("round %d: after event %d and incident %d, a new fault gave %+v", round, seen, lost, news)
			}
		}
	})
}

func TestTheWindowsThatAnOldBackupLosesAreNotGoneThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, turns := incidentstest.New(t), 0
		c.Runner.Yield = func(context.Context) error {
			turns++
			return nil
		}
		c.Play(3)
		time.Sleep(24 * time.Hour)
		c.Must(t, &state.Restore{}, &state.Resume{Through: incidentstest.Schedule.At(time.Now()), NowMS: time.Now().UnixMilli()})
		stop := c.Lead()
		c.Play(1, 9000)
		stop()
		if news := must.Get(c.Events(0, 10)); len(news) != 1 || turns > 20 {
			t.Errorf("after %d turns, a new fault gave %+v", turns, news)
		}
	})
}

func TestIncidentsGoOnWhicheverOfTheirKeysABackupLacks(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			c, random, lasting := incidentstest.New(t), rand.New(rand.NewPCG(seed, 4)), incidentstest.Lines(4800, 48, 1)
			stop := c.Lead()
			c.Play(3, port...)
			c.Play(40)
			c.Play(3, lasting...)
			stop()
			from := byte('a' + random.IntN(22))
			lost := raftlog.LostKeys{From: append([]byte("incident/"), from), To: append([]byte("incident/"), from+1+byte(random.IntN(5)))}
			c.Replica = c.WithoutKeys(t, lost)
			c.Runner.Store = c.Store
			c.Must(t, &state.Restore{Lost: []raftlog.LostKeys{lost}}, &state.Resume{Through: incidentstest.Schedule.At(time.Now()), NowMS: time.Now().UnixMilli()})
			defer c.Lead()()
			c.Play(5, lasting...)
			live := must.Get(c.Current(time.Now()))
			if len(live) != 1 || live[0].Lines != len(lasting) || live[0].Severity != incident.Critical {
				t.Fatalf("without %q, the incidents are %+v", lost, live)
			}
			if lines, _, err := c.IncidentLines(live[0].ID); err != nil || lines.Len() != len(lasting) {
				t.Errorf("without %q, it has %d lines: %v", lost, lines.Len(), err)
			}
		})
	}
}
