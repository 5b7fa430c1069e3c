package api

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/budget"
)

func TestAReportWaitsForALargeEditsMemoryAndKeepsRoomForItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, turn := budget.New(budget.Size), make(chan struct{}, 1)
		shared, began := roomIn(memory), time.Now()
		for range 3 { // The last is a debt.
			time.AfterFunc(time.Minute, memory.Charge(budget.MostForEdit))
		}
		synctest.Wait()
		c := callBy(t, "reader", shared, httptest.NewRecorder())
		_, err := c.withRoomToWork(turn, budget.MostForReport, 16<<20, func() (any, error) {
			if waited := time.Since(began); waited != time.Minute || memory.TryAcquire(budget.MostForAnswers) {
				t.Errorf("it ran after %v, or without its memory", waited)
			}
			return nil, nil
		})
		time.AfterFunc(time.Minute, memory.Charge(budget.Size))
		synctest.Wait()
		if err != nil || !c.claim.fits(c.who, 16<<20) {
			t.Errorf("its answer must be made again: %v", err)
		}
		c.claim.release()
		if time.Sleep(2 * time.Minute); !memory.TryAcquire(budget.Size) {
			t.Error("some memory was never given back")
		}
	})
}
