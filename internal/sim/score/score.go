// Package score compares a system's answers with the simulator's truth. It is
// strict about absence: a window that is deferred or missing finds no faults in time,
// and counts as at least as slow as the deadline.
package score

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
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

// An Answer is what readers got for one window. Its lists hold line ids, each once, in any order.
type Answer struct {
	Window int64
	Status Status
	// Alerts is the window's set, Late its late list, and Addendum the alerts that came after that. Those are never on time.
	Alerts, Late, Addendum []uint32
	// Blind includes the lines that are undecided.
	Blind     []uint32
	Undecided int
	// LateIncomplete says that the list of late alerts was deferred, missing or incomplete.
	LateIncomplete bool
	// LateOpen says that the readers did not see that list or its addendum end, so more may have come.
	LateOpen bool
	// Unread says that its set or its blind lines could never be read. Nothing is then known to be lost or hidden.
	Unread bool
	// Latencies holds each reader's time from the close to holding the set,
	// RecordLatencies that to the labelled record, and LateLatencies that to each of Late.
	Latencies, RecordLatencies, LateLatencies []time.Duration
	// Places is the score of its alerts on ports and nodes.
	Places Places
	// Closed is when the window closed. Term and Leader are the log's, once it was read.
	Closed time.Time
	Term   uint64
	Leader int
}

// A Grade says what is promised for a fault.
type Grade uint8

// The grades.
const (
	// Weak is a fault that some honest collector does not find strong. Nothing is promised.
	Weak Grade = iota
	// Unheard would be clear, but too few of its honest reports were sent by the cutoff. Its line must alert or be blind.
	Unheard
	// Clear must alert, in the window's set or late.
	Clear
	// Prompt is clear by the reports that were sent at the close alone. It belongs in the window's set.
	Prompt
)

// Truth is what one window is scored against.
type Truth struct {
	Faults world.Faults
	Grade  func(world.Fault) Grade
	// AtCutoff holds the alerts of a cluster that waits until the cutoff, or is nil if they are unknown.
	AtCutoff []uint32
	// ClearAt, if set, returns how long after the close a majority of a line's committee had sent strong reports on it.
	ClearAt func(line uint32) time.Duration
	// Sure says that the grades follow from the reports, and that no committee has a lying majority. No fault may then go unnamed.
	Sure bool
	// Storm and Loss say that the window has a storm, and lost collectors.
	Storm, Loss bool
}

// A Row is one window's score.
type Row struct {
	Window   int64  `json:"window"`
	ClosedMS int64  `json:"closed_unix_ms"`
	Status   Status `json:"status"`
	Storm    bool   `json:"storm,omitempty"`
	Loss     bool   `json:"loss,omitempty"`
	Term     uint64 `json:"term"`
	Leader   int    `json:"leader"`
	// Alerts counts the set and Late the late alerts. True and False count both.
	Alerts         int  `json:"alerts"`
	Late           int  `json:"late_alerts"`
	LateIncomplete bool `json:"late_incomplete,omitempty"`
	True           int  `json:"true"`
	False          int  `json:"false"`
	Blind          int  `json:"blind_lines"`
	Undecided      int  `json:"undecided_lines"`
	// Faults counts all faulty lines, and Found those of them that were alerted
	// in time. Clear and ClearFound count the clear ones, and ClearInSet those found without late alerts.
	Faults     int `json:"faults"`
	Found      int `json:"found"`
	Clear      int `json:"clear_faults"`
	ClearFound int `json:"clear_found"`
	ClearInSet int `json:"clear_in_set"`
	// ClearOverdue counts the clear faults that alerted in a deferred window, or were blind while its late list was open.
	ClearOverdue int `json:"clear_overdue"`
	// Prompt, Unheard and Weak count the faults of those grades.
	Prompt      int `json:"prompt_faults"`
	PromptInSet int `json:"prompt_in_set"`
	Unheard     int `json:"unheard_faults"`
	Weak        int `json:"weak_faults"`
	WeakFound   int `json:"weak_found"`
	// WeakAtCutoff counts the weak faults that waiting would have found. It is -1 if that is unknown.
	WeakAtCutoff int `json:"weak_at_cutoff"`
	// Unnamed counts the faults above Weak whose lines neither alerted nor were blind.
	Unnamed int `json:"unnamed_faults"`
	// Hidden counts those of them that the truth is sure of.
	Hidden int    `json:"hidden_faults"`
	Places Places `json:"places,omitzero"`
	// LatencyMS is that of the slowest reader. The lists are those of Answer.
	LatencyMS         float64   `json:"latency_ms"`
	LatenciesMS       []float64 `json:"latencies_ms"`
	RecordLatenciesMS []float64 `json:"record_latencies_ms"`
	LateLatenciesMS   []float64 `json:"-"`
	// LateDelaysMS has the time to each late alert from Truth.ClearAt.
	LateDelaysMS []float64 `json:"-"`
}

// FDP returns the share of the window's alerts that are false.
func (r Row) FDP() float64 { return float64(r.False) / float64(max(1, r.Alerts+r.Late)) }

// A Card collects the scores of a run.
type Card struct {
	// Deadline is the least latency that a deferred or missing window counts for.
	Deadline time.Duration

	rows []Row
}

// Add is Score for a window whose reports are all prompt. isClear picks the clear faults.
func (c *Card) Add(answer Answer, faults world.Faults, isClear func(world.Fault) bool) Row {
	return c.Score(answer, Truth{Faults: faults, Grade: func(fault world.Fault) Grade {
		if isClear(fault) {
			return Prompt
		}
		return Weak
	}})
}

// Score scores an answer against its window's truth.
func (c *Card) Score(answer Answer, truth Truth) Row {
	c.rows = append(c.rows, c.row(answer, truth))
	return c.rows[len(c.rows)-1]
}

// Amend replaces the score of a window whose answer has grown.
func (c *Card) Amend(answer Answer, truth Truth) {
	if at := slices.IndexFunc(c.rows, func(row Row) bool { return row.Window == answer.Window }); at >= 0 {
		c.rows[at] = c.row(answer, truth)
	}
}

func (c *Card) row(answer Answer, truth Truth) Row {
	row := Row{
		Window: answer.Window, ClosedMS: answer.Closed.UnixMilli(), Status: answer.Status, Storm: truth.Storm, Loss: truth.Loss,
		Term: answer.Term, Leader: answer.Leader, Faults: len(truth.Faults), Places: answer.Places,
		Alerts: len(answer.Alerts), Late: len(answer.Late) + len(answer.Addendum), LateIncomplete: answer.LateIncomplete, Blind: len(answer.Blind), Undecided: answer.Undecided,
		LatenciesMS: c.timed(answer, answer.Latencies), RecordLatenciesMS: c.timed(answer, answer.RecordLatencies),
		LateLatenciesMS: c.timed(answer, answer.LateLatencies),
	}
	for i, latency := range answer.LateLatencies {
		if truth.ClearAt != nil {
			row.LateDelaysMS = append(row.LateDelaysMS, milliseconds(max(0, latency-truth.ClearAt(answer.Late[i]))))
		}
	}
	set, late, blind, atCutoff := setOf(answer.Alerts), setOf(answer.Late), setOf(answer.Blind), setOf(truth.AtCutoff)
	addendum := setOf(answer.Addendum)
	for _, fault := range truth.Faults {
		grade, listed := truth.Grade(fault), set.Has(fault.Line) || late.Has(fault.Line)
		found, alerted := listed && answer.Status == Published, listed || addendum.Has(fault.Line)
		inSet := found && set.Has(fault.Line)
		row.True += count(alerted)
		row.Found += count(found)
		if grade != Weak && !alerted && !blind.Has(fault.Line) && !answer.Unread {
			row.Unnamed++
			row.Hidden += count(truth.Sure)
			grade = max(grade, Clear) // Only a blind line is excused as unheard.
		}
		switch grade {
		case Weak:
			row.Weak++
			row.WeakFound += count(found)
			row.WeakAtCutoff += count(atCutoff.Has(fault.Line))
		case Unheard:
			row.Unheard++
		case Clear, Prompt:
			row.Clear++
			row.ClearFound += count(found)
			row.ClearOverdue += count(!found && (alerted || answer.Unread || answer.LateOpen && blind.Has(fault.Line)))
			row.ClearInSet += count(inSet)
			row.Prompt += count(grade == Prompt)
			row.PromptInSet += count(grade == Prompt && inSet)
		}
	}
	row.False, row.LatencyMS = row.Alerts+row.Late-row.True, Percentile(row.LatenciesMS, 1)
	if truth.AtCutoff == nil {
		row.WeakAtCutoff = -1
	}
	return row
}

// timed returns some of an answer's latencies as they count, ascending and in milliseconds.
func (c *Card) timed(answer Answer, latencies []time.Duration) (ms []float64) {
	for _, latency := range latencies {
		if answer.Status != Published {
			latency = max(latency, c.Deadline)
		}
		ms = append(ms, milliseconds(latency))
	}
	slices.Sort(ms)
	return ms
}

// Rows returns each window's score so far.
func (c *Card) Rows() []Row { return c.rows }

func setOf(lines []uint32) lineset.Bitmap {
	if len(lines) == 0 {
		return nil
	}
	set := lineset.NewBitmap(int(slices.Max(lines)) + 1)
	set.Add(lines...)
	return set
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
