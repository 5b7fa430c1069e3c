package fleet

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A latecomer hears of a move some time after it began. It notes the epoch of each report that it sends, by window.
type latecomer struct {
	reporter
	moved int64
	hears time.Time

	mu   sync.Mutex
	sent map[int64][]uint64
}

func (*latecomer) Now() time.Time { return time.Now() }
func (*latecomer) Decided() int64 { return 0 }

func (l *latecomer) Assignment() *wire.Assignment {
	if time.Now().Before(l.hears) {
		return &wire.Assignment{Duty: wire.Duty{Epoch: 1, Lines: []string{"line-0"}}}
	}
	return &wire.Assignment{Duty: wire.Duty{Epoch: 2, FirstWindow: l.moved, Lines: []string{"line-0", "line-1"}}}
}

func (l *latecomer) Prepare(report wire.Report) (func(), time.Duration) {
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.sent[report.Window] = append(l.sent[report.Window], report.Epoch)
	}, 0
}

func TestAMemberThatHearsLateOfAMoveReportsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, schedule := scenario.Default(), wire.Schedule{Window: 10 * time.Second}
		s.Source, s.Liars = scenario.PValues, 0
		first := schedule.At(time.Now())
		l := &latecomer{moved: first + 1, hears: schedule.Close(first + 2).Add(time.Second), sent: map[int64][]uint64{}}
		f := &fleet{
			Config: Config{Scenario: s}, schedule: schedule, logger: slog.New(slog.DiscardHandler), members: []*member{{uplink: l}},
			stage: must.Get(s.On(must.Get(placement.Synthetic(1000, 5, 5, placement.Key{})), schedule, false)),
		}
		ctx, cancel := context.WithDeadline(t.Context(), schedule.Close(first+6))
		defer cancel()
		if err := f.play(ctx); ctx.Err() == nil {
			t.Fatal(err)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		for i, want := range [][]uint64{{1}, {1, 2}, {1, 2}, {2}} {
			if got := l.sent[first+int64(i)]; !slices.Equal(got, want) {
				t.Errorf("window %d was reported under the epochs %v, not %v", i, got, want)
			}
		}
	})
}
