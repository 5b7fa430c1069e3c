package score

import (
	"math"
	"slices"
)

// A Summary is the score of a whole run. A recall is 1 if there was nothing to find.
// A fault counts once for each line and window.
type Summary struct {
	Windows        int `json:"windows"`
	Deferred       int `json:"deferred"` // missing ones included
	Missing        int `json:"missing"`
	Alerts         int `json:"alerts"` // late ones included
	LateAlerts     int `json:"late_alerts"`
	LateIncomplete int `json:"late_lists_incomplete"`
	False          int `json:"false_alerts"`
	// MeanFDP averages over all windows; one without alerts has an FDP of 0.
	MeanFDP float64 `json:"mean_fdp"`

	Faults            int     `json:"faults"`
	Recall            float64 `json:"recall"`
	ClearFaults       int     `json:"clear_faults"`
	ClearLost         int     `json:"clear_lost"`    // never alerted
	ClearOverdue      int     `json:"clear_overdue"` // alerted in a deferred window, or may still have done so
	ClearRecall       float64 `json:"clear_recall"`
	PromptClearRecall float64 `json:"prompt_clear_recall"`  // without the late alerts
	PromptFaults      int     `json:"prompt_faults"`        // clear, with enough reports sent within 50 ms of the close
	PromptFaultsInSet float64 `json:"prompt_faults_in_set"` // the share of them in the window's own set
	UnheardFaults     int     `json:"unheard_faults"`       // clear, but too few honest reports were sent by the cutoff
	UnnamedFaults     int     `json:"unnamed_faults"`       // clear or unheard, and neither alerted nor blind
	HiddenFaults      int     `json:"hidden_faults"`        // those of them that the truth is sure of
	WeakFaults        int     `json:"weak_faults"`
	WeakRecall        float64 `json:"weak_recall"`
	// What waiting until the cutoff would have found, and the weak faults found as a share of that.
	// Both are over the windows in which the cutoff's alerts are known, and absent if there is none.
	WeakRecallAtCutoff float64 `json:"weak_recall_at_cutoff,omitempty"`
	WeakKept           float64 `json:"weak_kept,omitempty"`

	Places Places `json:"places,omitzero"`

	BlindPerWindow     float64 `json:"blind_lines_per_window"`
	UndecidedPerWindow float64 `json:"undecided_lines_per_window"`

	// The latencies run from the close to the set, the labelled record or a late alert, over every reader's
	// read of every window. A late alert's delay runs from the sending of the report that made it clear.
	LatencyP50MS       float64 `json:"latency_p50_ms"`
	LatencyP90MS       float64 `json:"latency_p90_ms"`
	LatencyP99MS       float64 `json:"latency_p99_ms"`
	LatencyMaxMS       float64 `json:"latency_max_ms"`
	RecordLatencyP50MS float64 `json:"record_latency_p50_ms"`
	RecordLatencyP99MS float64 `json:"record_latency_p99_ms"`
	LateLatencyP50MS   float64 `json:"late_latency_p50_ms"`
	LateLatencyP99MS   float64 `json:"late_latency_p99_ms"`
	LateDelayP50MS     float64 `json:"late_delay_p50_ms"`
	LateDelayP99MS     float64 `json:"late_delay_p99_ms"`
}

// Summary adds up the windows so far.
func (c *Card) Summary() Summary { return Summarise(c.rows) }

// Summarise adds up some windows.
func Summarise(rows []Row) Summary {
	s := Summary{Windows: len(rows)}
	// sum counts over all rows, and known over those whose alerts at the cutoff are known.
	var sum, known Row
	for _, row := range rows {
		s.Deferred += count(row.Status != Published)
		s.Missing += count(row.Status == Missing)
		s.LateIncomplete += count(row.LateIncomplete)
		s.MeanFDP += row.FDP() / float64(len(rows))
		s.Places.add(row.Places, len(rows))
		if sum.add(row); row.WeakAtCutoff >= 0 {
			known.add(row)
		}
	}
	s.Alerts, s.LateAlerts, s.False = sum.Alerts+sum.Late, sum.Late, sum.False
	s.Faults, s.Recall = sum.Faults, recall(sum.Found, sum.Faults)
	s.ClearFaults, s.ClearRecall = sum.Clear, recall(sum.ClearFound, sum.Clear)
	s.ClearLost, s.ClearOverdue = sum.Clear-sum.ClearFound-sum.ClearOverdue, sum.ClearOverdue
	s.PromptClearRecall, s.PromptFaults, s.PromptFaultsInSet = recall(sum.ClearInSet, sum.Clear), sum.Prompt, recall(sum.PromptInSet, sum.Prompt)
	s.UnheardFaults, s.UnnamedFaults, s.WeakFaults, s.WeakRecall = sum.Unheard, sum.Unnamed, sum.Weak, recall(sum.WeakFound, sum.Weak)
	if s.HiddenFaults = sum.Hidden; known.Weak > 0 {
		s.WeakRecallAtCutoff, s.WeakKept = recall(known.WeakAtCutoff, known.Weak), recall(known.WeakFound, known.WeakAtCutoff)
	}
	windows := float64(max(1, len(rows)))
	s.BlindPerWindow, s.UndecidedPerWindow = float64(sum.Blind)/windows, float64(sum.Undecided)/windows

	sets, records, late := sum.LatenciesMS, sum.RecordLatenciesMS, sum.LateLatenciesMS
	for _, latencies := range [][]float64{sets, records, late, sum.LateDelaysMS} {
		slices.Sort(latencies)
	}
	s.LatencyP50MS, s.LatencyP90MS, s.LatencyP99MS, s.LatencyMaxMS = Percentile(sets, 0.5), Percentile(sets, 0.9), Percentile(sets, 0.99), Percentile(sets, 1)
	s.RecordLatencyP50MS, s.RecordLatencyP99MS = Percentile(records, 0.5), Percentile(records, 0.99)
	s.LateLatencyP50MS, s.LateLatencyP99MS = Percentile(late, 0.5), Percentile(late, 0.99)
	s.LateDelayP50MS, s.LateDelayP99MS = Percentile(sum.LateDelaysMS, 0.5), Percentile(sum.LateDelaysMS, 0.99)
	return s
}

// counts returns the fields of a row that add up.
func (r *Row) counts() []*int {
	return []*int{
		&r.Alerts, &r.Late, &r.False, &r.Blind, &r.Undecided, &r.Faults, &r.Found, &r.Clear, &r.ClearFound, &r.ClearInSet, &r.ClearOverdue,
		&r.Prompt, &r.PromptInSet, &r.Unheard, &r.Weak, &r.WeakFound, &r.WeakAtCutoff, &r.Unnamed, &r.Hidden,
	}
}

func (r *Row) add(other Row) {
	more := other.counts()
	for i, total := range r.counts() {
		*total += *more[i]
	}
	r.LatenciesMS = append(r.LatenciesMS, other.LatenciesMS...)
	r.RecordLatenciesMS = append(r.RecordLatenciesMS, other.RecordLatenciesMS...)
	r.LateLatenciesMS = append(r.LateLatenciesMS, other.LateLatenciesMS...)
	r.LateDelaysMS = append(r.LateDelaysMS, other.LateDelaysMS...)
}

// The limits within which a run counts.
const (
	MaxFDP         = 0.05
	MinClearRecall = 0.99
)

// Passed reports whether the run counts: it had windows, none of them was
// deferred, its mean FDP is within the bound, it found the clear faults, and it passed none off as healthy. Places have the same bounds.
func (s Summary) Passed() bool {
	lines := s.MeanFDP <= MaxFDP && s.ClearRecall >= MinClearRecall && s.HiddenFaults == 0
	places := s.Places.MeanFDP <= MaxFDP && s.Places.Recall() >= MinClearRecall
	return s.Windows > 0 && s.Deferred == 0 && lines && places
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
