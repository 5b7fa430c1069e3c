package api

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/client"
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

// Every large answer would queue behind the report, for as long as those downloads take.
func TestTheLargestReportDoesNotWaitForOneNamesSlowDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, began := roomIn(budget.New(budget.Size)), time.Now()
		slow := callBy(t, "slow", shared, httptest.NewRecorder())
		if !slow.claim.fits(slow.who, budget.MostForAnswers) {
			t.Fatal("the first download has no room")
		}
		time.AfterFunc(time.Hour, slow.claim.release)
		for _, lines := range []int64{2_000_000, 20_000_000} {
			c := callBy(t, "reader", shared, httptest.NewRecorder())
			work, answer := reportBytes(client.ReportQuery{By: "line"}, true, lines)
			_, err := c.withRoomToWork(make(chan struct{}, 1), work, answer, func() (any, error) { return nil, nil })
			if c.claim.release(); err != nil || time.Since(began) > 0 {
				t.Errorf("a report on %d lines has waited %v: %v", lines, time.Since(began), err)
			}
		}
	})
}
