// Package score compares a system's answers with the simulator's truth. It is
// strict about absence: a window that is deferred or missing finds no faults,
// and counts as at least as slow as the deadline.
package score

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/sim/world"
)

// Status is what became of a window.
type Status string

// The statuses.
const (
	Published Status = "published"
	Deferred  Status = "deferred"
	Missing   Status = "missing"
)

// An Answer is what readers got for one window.
type Answer struct {
	Window int64
	Status Status
	// Alerts holds line ids, each once, in any order.
	Alerts []uint32
	// Latencies holds each reader's time from the close to holding the set.
	Latencies []time.Duration
}

// A Row is one window's score.
type Row struct {
	Window int64  `json:"window"`
	Status Status `json:"status"`
	Alerts int    `json:"alerts"`
	True   int    `json:"true"`
	False  int    `json:"false"`
	// Faults counts all faulty lines, and Found those of them that were
	// alerted in time. Clear and ClearFound count the clear ones.
	Faults     int `json:"faults"`
	Found      int `json:"found"`
	Clear      int `json:"clear_faults"`
	ClearFound int `json:"clear_found"`
	// LatencyMS is that of the slowest reader.
	LatencyMS float64 `json:"latency_ms"`
}

// FDP returns the share of the window's alerts that are false.
func (r Row) FDP() float64 { return float64(r.False) / float64(max(1, r.Alerts)) }

// A Card collects the scores of a run.
type Card struct {
	// Deadline is the least latency that a deferred or missing window counts for.
	Deadline time.Duration

	rows      []Row
	latencies []float64 // in milliseconds
}

// Add scores an answer against its window's faults, of which isClear picks
// the clear ones.
func (c *Card) Add(answer Answer, faults world.Faults, isClear func(world.Fault) bool) Row {
	row := Row{Window: answer.Window, Status: answer.Status, Alerts: len(answer.Alerts), Faults: len(faults)}
	alerts := slices.Sorted(slices.Values(answer.Alerts))
	for _, fault := range faults {
		for len(alerts) > 0 && alerts[0] < fault.Line {
			alerts = alerts[1:]
		}
		alerted := len(alerts) > 0 && alerts[0] == fault.Line
		found, clearFault := alerted && answer.Status == Published, isClear(fault)
		row.True += count(alerted)
		row.Found += count(found)
		row.Clear += count(clearFault)
		row.ClearFound += count(clearFault && found)
	}
	row.False = row.Alerts - row.True

	for _, latency := range answer.Latencies {
		if answer.Status != Published {
			latency = max(latency, c.Deadline)
		}
		c.latencies = append(c.latencies, milliseconds(latency))
		row.LatencyMS = max(row.LatencyMS, milliseconds(latency))
	}
	c.rows = append(c.rows, row)
	return row
}

// A Summary is the score of a whole run.
type Summary struct {
	Windows  int `json:"windows"`
	Deferred int `json:"deferred"` // missing ones included
	Missing  int `json:"missing"`
	Alerts   int `json:"alerts"`
	False    int `json:"false_alerts"`
	// MeanFDP averages over all windows; one without alerts has an FDP of 0.
	MeanFDP float64 `json:"mean_fdp"`
	// A recall is 1 if there was nothing to find.
	Faults      int     `json:"faults"`
	Recall      float64 `json:"recall"`
	WeakRecall  float64 `json:"weak_recall"`
	ClearFaults int     `json:"clear_faults"`
	ClearRecall float64 `json:"clear_recall"`
	// The latencies are over every reader's read of every window.
	LatencyP50MS float64 `json:"latency_p50_ms"`
	LatencyP90MS float64 `json:"latency_p90_ms"`
	LatencyP99MS float64 `json:"latency_p99_ms"`
	LatencyMaxMS float64 `json:"latency_max_ms"`
}

// Summary adds up the windows so far.
func (c *Card) Summary() Summary {
	s := Summary{Windows: len(c.rows)}
	found, clearFound := 0, 0
	for _, row := range c.rows {
		s.Deferred += count(row.Status != Published)
		s.Missing += count(row.Status == Missing)
		s.Alerts += row.Alerts
		s.False += row.False
		s.MeanFDP += row.FDP() / float64(len(c.rows))
		s.Faults += row.Faults
		s.ClearFaults += row.Clear
		found += row.Found
		clearFound += row.ClearFound
	}
	s.Recall, s.ClearRecall = recall(found, s.Faults), recall(clearFound, s.ClearFaults)
	s.WeakRecall = recall(found-clearFound, s.Faults-s.ClearFaults)

	sorted := slices.Sorted(slices.Values(c.latencies))
	s.LatencyP50MS, s.LatencyP90MS = Percentile(sorted, 0.5), Percentile(sorted, 0.9)
	s.LatencyP99MS, s.LatencyMaxMS = Percentile(sorted, 0.99), Percentile(sorted, 1)
	return s
}

// The limits within which a run counts.
const (
	MaxFDP         = 0.05
	MinClearRecall = 0.99
)

// Passed reports whether the run counts: it had windows, none of them was
// deferred, its mean FDP is within the bound and it found the clear faults.
func (s Summary) Passed() bool {
	return s.Windows > 0 && s.Deferred == 0 && s.MeanFDP <= MaxFDP && s.ClearRecall >= MinClearRecall
}

func recall(found, all int) float64 {
	if all == 0 {
		return 1
	}
	return float64(found) / float64(all)
}

// Percentile returns the least value that a share of sorted do not exceed.
func Percentile(sorted []float64, share float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(math.Ceil(share*float64(len(sorted))))-1]
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
