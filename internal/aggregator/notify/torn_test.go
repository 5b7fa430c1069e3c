package notify_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// holdAtReading makes a notifier wait for a channel, once it has read the clock as often as is left.
func holdAtReading(n *notify.Notifier) (left *atomic.Int64, committed chan struct{}) {
	left, committed = new(atomic.Int64), make(chan struct{})
	n.Now = func() time.Time {
		if left.Add(-1) == 0 {
			<-committed
		}
		return time.Now()
	}
	return left, committed
}

// The notifier is held at each of its readings of the clock in turn, while the news is committed.
func TestNewsThatComesWhileTheNotifierReadsPagesOnce(t *testing.T) {
	for reading := range int64(8) {
		synctest.Test(t, func(t *testing.T) {
			c, node := incidentstest.New(t), incidentstest.Lines(0, 960, 1)
			n, managers := newNotifier(t, c, "a")
			left, committed := holdAtReading(n)
			c.Lead()
			c.Go(n.Lead)
			c.Play(3, port...)
			left.Store(reading + 1)
			c.Must(t, acknowledgement(1))
			c.Play(1, node...)
			close(committed)
			c.Play(6, node...)
			managers["a"].expect(t, []string{secondPage}, critical, secondPage)
		})
	}
}

// The incident opens under a silence, and outlasts it. The notifier is held as above, while the incident loses its last line.
func TestATicketThatFollowedASilenceLastsWhileItsIncidentRecovers(t *testing.T) {
	for reading := range int64(4) {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			n, managers := newNotifier(t, c, "a")
			left, committed := holdAtReading(n)
			c.Lead()
			c.Go(n.Lead)
			c.Must(t, silence(25*time.Second, incident.Place{}))
			c.Play(10, port[0])
			c.Play(5)
			left.Store(reading + 1)
			c.Must(t, &state.AddNote{Incident: 1, Note: incident.Note{Text: "repaired"}})
			c.Play(1)
			close(committed)
			c.Play(6)
			managers["a"].expectTickets(t, []string{warning}, warning)
		})
	}
}
