package admin

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestNoCancelLeavesLinesOutOfTheirCollectorsReach(t *testing.T) {
	lines := func(shift int) []byte {
		text := []byte("line,region,node,port\n")
		for id := range 280 {
			text = fmt.Appendf(text, "line-%d,r%d,n%d,p%d\n", id, (id+shift)/70%4, id/35, id/7)
		}
		return text
	}
	collectors := []byte("collector,region\n")
	for id := range 20 {
		collectors = fmt.Appendf(collectors, "collector-%d,r%d\n", id, id%4)
	}
	for _, after := range []int{0, 3, 20, 41, 60} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t, 20, 5)
			d.ownPrograms = true
			defer d.lead()()
			must.Do(d.change(client.ChangeRequest{Lines: lines(0), Collectors: collectors, AcceptRisks: true}))
			d.pass(100, 0)
			must.Do(d.change(client.ChangeRequest{Lines: lines(35), AcceptRisks: true}))
			d.pass(after, 0)
			answer := make(chan error, 1)
			go func() { answer <- d.change(client.ChangeRequest{Cancel: true}) }() // It may wait for a move to begin.
			synctest.Wait()
			d.pass(400, 0)
			err := <-answer
			if blind := d.store.Head().Current.OutOfReach(); blind > 0 {
				t.Errorf("a cancel after %d windows gave %v, and left %d lines out of reach", after, err, blind)
			}
		})
	}
}
