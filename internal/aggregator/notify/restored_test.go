package notify_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// restoringACut runs a test just after the restore of a port's incident, which Alertmanager does not have.
func restoringACut(t *testing.T, test func(*testing.T, *incidentstest.Cluster, *manager), beforeBackup ...state.Command) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		stop := c.Lead()
		c.Play(3, port...)
		c.Must(t, beforeBackup...)
		stop()
		time.Sleep(time.Hour)
		c.Must(t, &state.Restore{}, &state.Resume{Through: incidentstest.Schedule.At(time.Now()), NowMS: time.Now().UnixMilli()})
		n, managers := newNotifier(t, c, "a")
		c.Lead()
		c.Go(n.Lead)
		test(t, c, managers["a"])
	})
}

func TestARestoredIncidentStaysConfirmedAsItsLinesMend(t *testing.T) {
	t.Parallel()
	restoringACut(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Play(2, port...)
		c.Must(t, silence(15*time.Second, incident.Place{Node: "node-0"}))
		c.Play(4, port[0])
		c.Play(3, port[:10]...)
		next := fmt.Sprint(" ", c.Head().Floor+1)
		m.expect(t, []string{critical + next}, critical, critical+next)
		m.expectTickets(t, []string{warning + next}, warning, warning+next)
	})
}

func TestARestoredIncidentIsConfirmedByThoseOfItsLinesThatAreSeen(t *testing.T) {
	t.Parallel()
	restoringACut(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Decide(nil, port, nil)
		m.expect(t, nil)
		c.Decide(port[:11], port[11:], nil)
		m.expect(t, []string{critical}, critical)
	})
}

func TestARestoredIncidentWithOneFaultLeftGetsATicketAndNoPage(t *testing.T) {
	t.Parallel()
	restoringACut(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Play(1)
		m.expectTickets(t, nil)
		c.Play(1, port[0])
		m.expect(t, nil)
		m.expectTickets(t, []string{warning}, warning)
	})
}

func TestARestoreNeitherEndsALaterPageTooSoonNorUsesItsNumberAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, node := incidentstest.New(t), incidentstest.Lines(0, 960, 1)
		n, managers := newNotifier(t, c, "a")
		m, stopLeading, stopNotifying := managers["a"], c.Lead(), c.Go(n.Lead)
		c.Play(3, port...)
		backup := c.Restarted(t)
		c.Must(t, acknowledgement(1))
		c.Play(3, node...)
		m.expect(t, []string{secondPage}, critical, secondPage)
		stopLeading()
		stopNotifying()

		time.Sleep(time.Minute)
		c.Replica, c.Runner.Store = backup, backup.Store
		c.Must(t, &state.Restore{}, &state.Resume{Through: incidentstest.Schedule.At(time.Now()), NowMS: time.Now().UnixMilli()})
		n, _ = newNotifier(t, c, "a")
		n.Transport = managers
		c.Lead()
		c.Go(n.Lead)
		c.Decide(nil, node, nil)
		m.expect(t, []string{secondPage}, critical, secondPage)

		c.Play(3, port...)
		c.Must(t, acknowledgement(1))
		c.Play(3, node...)
		fresh := fmt.Sprint(critical, " ", c.Head().Floor+1)
		m.expect(t, []string{fresh}, critical, secondPage, critical, fresh)
	})
}

// The port may have stayed down since the backup, or been repaired and failed again. Only the lost windows could tell.
// The second needs a page, so the first gets one too.
func TestLimitAnAcknowledgedFaultThatShowsAfterARestorePagesAgain(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		restoringACut(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
			for range 2 {
				if late {
					c.Late(c.Undecided(port...), port...)
				} else {
					c.Play(1, port...)
				}
			}
			page := fmt.Sprint(critical, " ", c.Head().Floor+1)
			m.expect(t, []string{page}, page)
			c.Must(t, acknowledgement(1))
			c.Play(40, port...)
			m.expect(t, nil, page)
		}, acknowledgement(1), endedPage)
	}
}

func TestAnAcknowledgedFaultThatWasRepairedSinceTheBackupPagesNobody(t *testing.T) {
	t.Parallel()
	restoringACut(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Decide(nil, port, nil)
		c.Play(40, port[0])
		m.expect(t, nil)
	}, acknowledgement(1), endedPage)
}

var endedPage = &state.SetNotices{Notices: map[incident.ID][]state.Notice{
	1: {{Name: "QuorvetFault", Severity: incident.Critical, Number: 1, State: state.NoticeEnded, From: time.Unix(1, 0), Until: time.Unix(2, 0)}},
}}
