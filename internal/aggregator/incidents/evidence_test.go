package incidents_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestEvidenceIsKeptThoughItsOwnersAreBusyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		working, free := c.Runner.Evidence, time.Now().Add(25*time.Second)
		c.Runner.Evidence = func(ctx context.Context, window int64, line uint32) ([]wire.Testimony, error) {
			if time.Now().Before(free) {
				return nil, nil
			}
			return working(ctx, window, line)
		}
		c.Lead()
		if c.Play(4, port...); len(must.Get(c.OpeningEvidence(1))) != 8 {
			t.Error("it was not kept")
		}
	})
}

func TestOnlyEvidenceThatThereWasIsMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, log := incidentstest.New(t), make(lines, 10)
		c.Runner.Logger = slog.New(slog.NewTextHandler(log, nil))
		c.Runner.Evidence = func(context.Context, int64, uint32) ([]wire.Testimony, error) { return nil, nil }
		c.Lead()
		c.Play(5, 9000)
		for range 2 {
			window := c.Head().Last + 1
			c.Must(t, state.NewDecide(window, 1, nil, port, nil, 0), &state.AppendRecord{Window: window})
		}
		time.Sleep(time.Minute)
		if len(must.Get(c.Current(time.Time{}))) != 2 || len(log) != 1 || !strings.Contains(<-log, "incident=1") {
			t.Error("the fault's evidence should be missed, and not that of the lines on which nobody reported")
		}
	})
}

func TestANewLeaderFindsTheReasonThoughTheReportsAreGoneAndItIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, reason := incidentstest.New(t), wire.Reason{Metric: "probe_success", Expected: 1}
		c.Runner.Evidence = func(context.Context, int64, uint32) ([]wire.Testimony, error) { return nil, nil }
		stop := c.Lead()
		c.Play(1, port[:20]...)
		stop()
		c.Runner.Why = func(_ context.Context, _ int64, line uint32, _ []wire.Testimony) wire.Reason {
			return map[uint32]wire.Reason{port[1]: reason}[line]
		}
		c.Lead()
		c.Play(2, port...)
		if i := must.Get(c.Incident(1, time.Now())); i.Reason != reason || i.Lines != len(port) {
			t.Errorf("it has %d lines, and says %q", i.Lines, i.Reason)
		}
	})
}

type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}
