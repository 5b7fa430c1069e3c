//go:build integration

package notify_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

// shift is a desk whose incidents come from the tracker, in short windows.
type shift struct{ *desk }

// newShift has regions of two nodes. Each node has 12 ports of 20 lines.
func newShift(t *testing.T, lines int) shift {
	t.Parallel()
	s := shift{newDesk(t, must.Get(cluster.FreeAddresses(1))[0], time.Hour)}
	builder := topology.NewBuilder(nil)
	for line := range lines {
		must.Get(builder.Add(fmt.Sprint("L", line), topology.Place{Region: fmt.Sprint("r", line/480), Node: fmt.Sprint("olt-", line/240), Port: fmt.Sprint("p", line%240/20)}))
	}
	epoch, schedule := must.Get(placement.Synthetic(lines, 3, 3, placement.Key{})), wire.Schedule{Window: 50 * time.Millisecond}
	epoch.Inventory = builder.Build()
	s.await("Alertmanager", func() bool {
		response, err := http.Get("http://" + s.address + "/-/ready")
		return err == nil && response.Body.Close() == nil
	})
	s.Replica = statetest.New(t, schedule, epoch, schedule.At(time.Now()))
	s.Runner.Store, s.notifier.Store, s.notifier.Schedule = s.Store, s.Store, schedule
	var running sync.WaitGroup
	running.Go(func() { _ = s.Runner.Run(t.Context()) }) // The pages show whether it worked.
	t.Cleanup(running.Wait)
	s.lead()
	return s
}

func (s shift) play(windows int, faulty, blind []uint32) {
	var alerts []wire.Alert
	for _, line := range slices.Sorted(slices.Values(faulty)) {
		alerts = append(alerts, wire.Alert{Line: line, E: wire.StrengthOf(1e10)})
	}
	for range windows {
		head := s.Head()
		closes := head.Schedule.Close(head.Last + 1)
		time.Sleep(time.Until(closes))
		s.Must(s.t, state.NewDecide(head.Last+1, 1, alerts, blind, nil, 0), &state.AppendRecord{Window: head.Last + 1, NowMS: closes.UnixMilli()})
	}
}

// paged waits until the pager has been sent a summary with some words.
func (s shift) paged(words string) {
	s.t.Helper()
	s.await("a page for "+words, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return slices.ContainsFunc(s.summaries, func(summary string) bool { return strings.Contains(summary, words) })
	})
}

func span(first, count int) []uint32 { return incidentstest.Lines(first, count, 1) }

func TestACutBesidePlannedWorkPagesForItsOwnLinesAndPlace(t *testing.T) {
	s := newShift(t, 960)
	s.Must(t, silence(time.Hour, incident.Place{Node: "olt-0"}))
	s.play(int(s.Head().Schedule.At(time.Now())-s.Head().Last), nil, nil) // The work must begin after its silence, however long the set-up took.
	s.play(5, span(0, 240), nil)
	s.play(3, span(0, 288), nil)
	s.paged("olt-1: 48 lines faulty in node r0/olt-1; worst: r0/olt-1/p0 (20 of 20), r0/olt-1/p1 (20 of 20), r0/olt-1/p2 (8 of 20)")
	s.Must(t, acknowledgement(2), &state.LiftSilence{ID: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
	s.play(3, span(0, 288), nil)
	s.paged("olt-0: 240 lines faulty in node r0/olt-0")
}

func TestARepairedPortsPageEndsThoughOneLineHasNoData(t *testing.T) {
	s := newShift(t, 960)
	s.play(3, span(0, 16), nil)
	s.paged("16 lines faulty")
	s.play(30, nil, span(7, 1))
	s.await("its end", func() bool { return len(of("critical", s.open())) == 0 })
}

func TestLinesThatCanNeverBeMeasuredPage(t *testing.T) {
	s := newShift(t, 960)
	s.play(40, nil, span(25, 935))
	s.paged("935 lines without data across the network")
}

func TestAPollerThatDiesOnSlowPollsPages(t *testing.T) {
	s := newShift(t, 3840)
	s.play(10, nil, nil)
	for window := range 35 {
		s.play(1, nil, incidentstest.Lines(0, 6*min(window+1, 30), 21))
	}
	s.paged("without data")
}

func TestPartOfAPortThatFailsSlowlyInItsNodesRelapsePages(t *testing.T) {
	s, scattered := newShift(t, 9600), incidentstest.Lines(21, 43, 5)
	s.play(60, span(0, 240), nil)
	s.play(8, nil, nil)
	s.play(1, scattered, nil)
	for window := range 31 {
		s.play(1, append(span(0, min(window+1, 12)), scattered...), nil)
	}
	s.paged("lines faulty in port r0/olt-0/p0")
}

func TestAnAcknowledgedNodePagesAgainWhenMoreOfItFails(t *testing.T) {
	s := newShift(t, 960)
	s.play(2, span(0, 40), nil)
	s.paged("40 lines faulty")
	s.acknowledge()
	s.play(2, span(0, 60), nil)
	s.paged("60 lines faulty")
}
