package display

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/client"
)

// Spells is the table of a line's history.
var Spells = Table[client.Spell]{
	Columns: []string{"state", "start", "end", "from_window", "through_window", "peak_e", "note"},
	Row: func(s client.Spell) []string {
		return []string{s.State, when(s.Start), when(s.End), number(s.From), number(s.Through), onlyIf(s.PeakE != 0, unsigned(s.PeakE)),
			onlyIf(s.Late, "late") + onlyIf(s.Undecided, "undecided")}
	},
	Empty: "The line was neither alerting nor blind in that time.",
}

// testimony is one row of evidence.
type testimony struct {
	Line   string `json:"line"`
	Window int64  `json:"window"`
	client.Testimony
	client.Reason
	Sources int `json:"sources,omitempty"`
}

var testimonies = Table[testimony]{
	Columns: []string{"line", "window", "verdict", "p", "collector"},
	Row: func(t testimony) []string {
		return []string{t.Line, number(t.Window), t.Verdict, onlyIf(t.P != 0, strconv.FormatFloat(t.P, 'g', 4, 64)), t.Collector}
	},
	Empty: "No evidence is kept.",
}

// Evidence prints a row for each testimony. The majority's reason is in each, or in text follows them.
func Evidence(w io.Writer, format Format, all iter.Seq2[client.Evidence, error]) error {
	var rows []testimony
	var reasons strings.Builder
	for evidence, err := range all {
		if err != nil {
			return err
		}
		for _, said := range evidence.Testimonies {
			rows = append(rows, testimony{evidence.Line, evidence.Window, said, evidence.Reason, evidence.Sources})
		}
		if evidence.Why != "" {
			fmt.Fprintf(&reasons, "%s: %s%s\n", Plain(evidence.Line), Plain(evidence.Why), onlyIf(evidence.ReasonWindow != 0, ", in window "+number(evidence.ReasonWindow)))
			if len(evidence.Testimonies) == 0 && format != Text {
				rows = append(rows, testimony{Line: evidence.Line, Window: cmp.Or(evidence.ReasonWindow, evidence.Window), Reason: evidence.Reason})
			}
		}
		if evidence.Sources != 0 && evidence.Sources < len(evidence.Testimonies) {
			fmt.Fprintf(&reasons, "%s: its %d collectors have %s\n", Plain(evidence.Line), len(evidence.Testimonies), Count(evidence.Sources, "independent source"))
		}
		if evidence.AddressTakenBy != "" {
			fmt.Fprintf(&reasons, "%s: blind, since its address was given to %s\n", Plain(evidence.Line), Plain(evidence.AddressTakenBy))
		}
	}
	if format != Text {
		return withReason(testimonies, func(t testimony) client.Reason { return t.Reason }).Print(w, format, Each(rows))
	}
	err := testimonies.Print(w, format, Each(rows))
	if err == nil && reasons.Len() > 0 {
		_, err = fmt.Fprint(w, "\n", reasons.String())
	}
	return err
}

// withReason adds a reason's columns to a table.
func withReason[T any](t Table[T], reason func(T) client.Reason) Table[T] {
	row := t.Row
	t.Columns = slices.Concat(t.Columns, []string{"metric", "value", "expected"})
	t.Row = func(item T) []string {
		r := reason(item)
		if r.Value == nil || r.Expected == nil {
			return append(row(item), "", "", "")
		}
		return append(row(item), r.Metric, fmt.Sprint(*r.Value), fmt.Sprint(*r.Expected))
	}
	return t
}

// Suspects is the table of suspect collectors.
var Suspects = Table[client.Suspect]{
	Columns: []string{"collector", "behaviour", "stance", "score", "windows", "committee", "its_suspects", "quarantined", "warning"},
	Row: func(s client.Suspect) []string {
		return []string{s.Collector, s.Behaviour, s.Stance, strconv.FormatFloat(s.Score, 'f', 2, 64), number(s.Windows),
			number(s.Committee), number(s.CommitteeSuspects) + " of " + number(s.CommitteeSeats),
			strconv.FormatBool(s.Quarantined), onlyIf(s.NearHalf, "its committee's suspects are near half")}
	},
	Empty: "No suspects.",
}

// Quarantined is the table of collectors in quarantine.
var Quarantined = Table[client.Quarantined]{
	Columns: []string{"collector", "since", "by", "reason"},
	Row:     func(q client.Quarantined) []string { return []string{q.Collector, when(q.At), q.By, q.Reason} },
	Empty:   "No collector is in quarantine.",
}
