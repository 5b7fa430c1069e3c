package notify_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
)

func TestAnEndIsSentOnceItsSilenceCannotMuteIt(t *testing.T) {
	delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Play(1, port...)
		c.Must(t, acknowledgement(1))
		c.Play(40)
		m.expectSilences(t)
		m.with(func() {
			if !slices.Equal(m.heard, []string{critical}) {
				t.Errorf("the ends that came with no silence in force are %q", m.heard)
			}
		})
	})
}

func TestAStallAfterAnAcknowledgedOutagePagesAgain(t *testing.T) {
	for _, calm := range []int{10, 21} { // The outage is recovering, or has just ended.
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			n, managers := newNotifier(t, c, "a")
			c.Lead()
			stop := c.Go(n.Lead)
			time.Sleep(time.Minute)
			c.Play(1)
			c.Must(t, acknowledgement(1))
			for range 2 {
				c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return c.Head().Latest }) })
			}
			c.Play(calm + 5)
			stop()
			time.Sleep(30 * time.Minute)
			managers["a"].expectSilences(t)
			managers["a"].with(func() {
				if want := []string{outage, fmt.Sprint(outage, "  ", c.Head().Latest)}; !slices.Equal(managers["a"].pages, want) {
					t.Errorf("after %d calm windows the pages are %q, want %q", calm, managers["a"].pages, want)
				}
			})
		})
	}
}
