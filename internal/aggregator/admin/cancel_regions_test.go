package admin

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestNoCancelLeavesLinesOutOfTheirCollectorsReach(t *testing.T) {
	lines, collectors := "line,region,node,port\n", "collector,region\n"
	for id := range 280 {
		lines += fmt.Sprintf("line-%d,r%d,n%d,p%d\n", id, id/70, id/35, id/7)
	}
	for id := range 20 {
		collectors += fmt.Sprintf("collector-%d,r%d\n", id, id%4)
	}
	for after := 0; after < 200; after += 20 {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t, 20, 5)
			d.ownPrograms = true
			defer d.lead()()
			must.Do(d.change(client.ChangeRequest{Lines: []byte(lines), Collectors: []byte(collectors), AcceptRisks: true}))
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
