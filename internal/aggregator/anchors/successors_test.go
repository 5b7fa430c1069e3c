//go:build integration

package anchors_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

func (c *carrier) replacing(names []string) (request client.ChangeRequest) {
	for _, name := range names {
		request.Enrol = append(request.Enrol, client.Enrolment{Name: name + "-next", Replaces: name})
	}
	return request
}

// The forced change gives the old collectors no time to excuse the new ones' delays.
func TestSuccessorsThatAreFurtherFromTheLinesRaiseNoAlert(t *testing.T) {
	onPolled(t, three, new(signals).levels, func(c *carrier) {
		c.model = c.polled(func(string, int64) map[string]float64 {
			return map[string]float64{"snr_margin_db": 20.5, "rtt_ms": 90.5}
		})
		request := c.replacing(c.members(0))
		request.Force = true
		c.begin(request)
		c.wantStories(80, map[string]string{"line-3": `[.?]{20}\.+`})
	})
}

func TestSuccessorsWhosePollersReadOtherLevelsKeepTheirOwn(t *testing.T) {
	onPolled(t, three, new(signals).levels, func(c *carrier) {
		c.model = c.polled(func(string, int64) map[string]float64 {
			return map[string]float64{"snr_margin_db": 10.5, "rtt_ms": 10.5}
		})
		c.begin(c.replacing(c.members(0)))
		c.wantStories(220, map[string]string{"line-3": `\.+`})
		if progress := must.Get(c.operator.Progress(c.t.Context())); !progress.Done {
			c.t.Errorf("the change is not done: %+v", progress)
		}
	})
}

// Only one line has a poller.
func TestSuccessorsThatOnlyProbeWaitForTheirPollers(t *testing.T) {
	var snr signals
	var started atomic.Bool
	poller := func(line string, window int64) map[string]float64 {
		if line != "line-7" {
			return nil
		}
		return snr.levels(line, window)
	}
	onPolled(t, three, poller, func(c *carrier) {
		c.model = c.polled(func(line string, window int64) map[string]float64 {
			if started.Load() {
				return poller(line, window)
			}
			return nil
		})
		c.begin(c.replacing(c.members(0)))
		c.skip(170)
		snr.Store("line-7", 8.5)
		// It alerts by its fourth window. Once the fall shows, it may be blind until then, as it may with no move.
		c.wantStories(10, map[string]string{"line-7": `(\.{0,3}|\.\?{1,2}|\.\.\?)A+`})
		started.Store(true)
		c.wantStories(200, map[string]string{"line-7": `A+`, "line-8": `\.+`})
		if progress := must.Get(c.operator.Progress(c.t.Context())); !progress.Done {
			c.t.Errorf("the change is not done: %+v", progress)
		}
	})
}

// Healthy lines have the fault's level, and the faulty line has the longest delay of all.
func TestAfterAnEvacuationOnlyTheAlertingMetricCanEndAFault(t *testing.T) {
	var snr signals
	var shorter atomic.Bool
	for id := 10; id < 20; id++ {
		snr.Store(fmt.Sprint("line-", id), 8.5)
	}
	onPolled(t, three, func(line string, window int64) map[string]float64 {
		all := snr.levels(line, window)
		if line == "line-1" && !shorter.Load() {
			all["rtt_ms"] = 30.5
		}
		return all
	}, func(c *carrier) {
		snr.Store("line-1", 8.5)
		snr.Store("line-2", 8.5)
		c.skip(15)
		c.begin(client.ChangeRequest{Evacuate: []int{0}, Trust: true, Enrol: []client.Enrolment{{Name: "a"}, {Name: "b"}, {Name: "c"}}})
		c.skip(70)
		shorter.Store(true)
		snr.Delete("line-2")
		c.wantStories(60, map[string]string{"line-1": `\?+`, "line-2": `\?{0,30}\.+`})
	})
}

func TestALineThatHadImprovedMayGoBackAfterAMove(t *testing.T) {
	var snr signals
	onPolled(t, three, snr.levels, func(c *carrier) {
		c.skip(200)
		snr.Store("line-1", 30.5)
		snr.Store("line-2", 30.5)
		c.skip(10)
		c.begin(c.replacing(c.members(0)))
		c.skip(150)
		snr.Store("line-1", 20.5)
		snr.Store("line-2", 8.5)
		c.wantStories(30, map[string]string{"line-1": `\.+`, "line-2": `\.{0,3}A+`})
	})
}
