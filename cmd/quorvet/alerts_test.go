package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// stopAt collects output, and ends a command once that holds a text.
type stopAt struct {
	strings.Builder
	text string
	stop func()
}

func (s *stopAt) Write(p []byte) (int, error) {
	if s.Builder.Write(p); strings.Contains(s.String(), s.text) {
		s.stop()
	}
	return len(p), nil
}

func TestAlertsShowsUndecidedLinesAndLateAlerts(t *testing.T) {
	c := newTerminal(t)
	const window = apitest.First + 1
	c.Commit(state.NewDecide(window, 1, nil, nil, []uint32{5, 6}, 0), &state.AppendRecord{Window: window})
	c.expect("alerts", "", "0 alerts, 2 blind")
	c.expect("alerts --undecided --csv", "", "line\nline-5\nline-6\n")
	c.Commit(state.NewLate(window, apitest.Alerts([]uint32{6}), true, true))
	c.expect("alerts", "", "1 late alert, published\n  LINE    E-VALUE\n  line-6")
	c.expect("alerts --late --csv", "", "line-6,64424509440,179900001,")
	c.expect("alerts --late --json", "", `"complete":true`)
	if got := c.run("alerts --json", ""); strings.Count(got, "\n") != 1 {
		t.Errorf("a window in JSON must stay one object: %s", got)
	}

	ctx, stop := context.WithCancel(t.Context())
	out := &stopAt{text: "1 late alert", stop: stop}
	reader := alertReader{c.Client(principal.Reader), display.NewWindowPrinter(out, io.Discard, display.Text), slog.New(slog.DiscardHandler)}
	if err := reader.follow(ctx, apitest.First); err != nil || !strings.Contains(out.String(), "published after 40 ms: 48 alerts") {
		t.Errorf("following printed %s: %v", out, err)
	}
}

// A silent committee keeps the list open, while the others' late alerts come one by one.
func TestFollowingPrintsLateAlertsBeforeTheirListEnds(t *testing.T) {
	lengthy.Test(t)
	c := newTerminal(t)
	const window = apitest.First + 1
	add := func(line uint32, final bool) {
		c.Commit(state.NewLate(window, apitest.Alerts([]uint32{line}), final, false))
	}
	c.Commit(state.NewDecide(window, 1, nil, nil, []uint32{5, 6, 7}, 0), &state.AppendRecord{Window: window}, &state.Miss{Window: window})
	add(6, false)
	patience, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	ctx, stop := context.WithCancel(patience)
	out := &stopAt{text: "1 new late alert", stop: stop}
	reader := alertReader{c.Client(principal.Reader), display.NewWindowPrinter(out, io.Discard, display.Text), slog.New(slog.DiscardHandler)}
	if err := reader.follow(ctx, window); err != nil || !strings.Contains(out.String(), "line-6") {
		t.Fatalf("following printed %s: %v", out, err)
	}

	var rows strings.Builder
	var counts []int
	printer := display.NewWindowPrinter(&rows, io.Discard, display.CSV)
	for late, err := range reader.cluster.FollowLateAlerts(patience, window) {
		must.Do(err)
		must.Do(printer.PrintLate(late))
		if counts = append(counts, len(late.Alerts)); !late.Open {
			break
		} else if len(counts) == 1 {
			add(5, false)
		} else {
			add(7, true)
		}
	}
	if !slices.Equal(counts, []int{1, 1, 3}) || strings.Count(rows.String(), "line-") != 3 {
		t.Errorf("the parts and the list had %v alerts, and the rows are\n%s", counts, &rows)
	}
}

func TestAlertsShowsWhatAnOpenListHas(t *testing.T) {
	lengthy.Test(t)
	c := newTerminal(t)
	const window = apitest.First + 1
	c.Commit(state.NewDecide(window, 1, nil, nil, []uint32{5, 6}, 0), &state.AppendRecord{Window: window}, &state.Miss{Window: window})
	c.Commit(state.NewLate(window, apitest.Alerts([]uint32{6}), false, false))
	c.expect("alerts", "", "1 new late alert, and its list is still open\n  LINE    E-VALUE\n  line-6")
	if got := c.run("alerts --late --csv", ""); !strings.Contains(got, "line-6,") || !strings.HasSuffix(got, "not final yet") {
		t.Errorf("--late printed %s", got)
	}
}

func TestAlertsShowsAnIncompleteListWithoutAMajority(t *testing.T) {
	c := newTerminal(t)
	const window = apitest.First + 1
	c.Commit(state.NewDecide(window, 1, nil, nil, []uint32{5, 6}, 0), &state.AppendRecord{Window: window})
	c.Commit(state.NewConclude(&state.Extend{Late: *state.NewLate(window, apitest.Alerts([]uint32{6}), true, false)}, []uint32{0}))
	for _, replica := range c.Replicas {
		replica.Set(apitest.CutOff)
	}
	c.expect(fmt.Sprint("alerts --late --window ", window), "", "line-6")
}
