package display

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
)

// some writes a row with a count and the first few names, or nothing for none.
func some(w io.Writer, label string, names client.Names) {
	if names.Count == 0 {
		return
	}
	shown := strings.Join(names.First[:min(len(names.First), 5)], ", ")
	if names.Count > 5 {
		shown += ", ..."
	}
	fmt.Fprintf(w, "%-20s %d (%s)\n", label, names.Count, Plain(shown))
}

// ChangePlan prints what a change does.
func ChangePlan(w io.Writer, p client.ChangePlan) {
	some(w, "lines added", p.LinesAdded)
	some(w, "lines retired", p.LinesRetired)
	some(w, "lines rewired", p.LinesRewired)
	if some(w, "lines displaced", p.LinesDisplaced); p.LinesDisplaced.Count > 0 {
		fmt.Fprintf(w, "%-20s other lines were given their addresses: they are blind until they get their own\n", "")
	}
	if some(w, "lines moved", p.LinesMoved); p.LinesMoved.Count == 0 {
		fmt.Fprintf(w, "%-20s 0\n", "lines moved")
	}
	if some(w, "alerts at risk", p.AlertsAtRisk); p.AlertsAtRisk.Count > 0 {
		fmt.Fprintf(w, "%-20s their new collectors will not have their baselines: they will be blind until they improve or you accept them\n", "")
	}
	some(w, "collectors enrolled", client.Names{Count: len(p.Enrolled), First: p.Enrolled})
	some(w, "collectors retired", p.Retired)
	some(w, "unknown regions", client.Names{Count: len(p.UnknownRegions), First: p.UnknownRegions})
	some(w, "skipped as retired", p.Skipped)
	fmt.Fprintf(w, "%-20s %d\n", "seats changed", p.Seats)
	committees := Count(p.Committees, "committee")
	if p.PerLine != 0 {
		committees += " of " + number(p.PerLine)
	}
	fmt.Fprintf(w, "%-20s %s, %s, %s chance of capture\n", "result", committees, Count(p.Spares, "spare"), chance(p.CaptureProbability))
	if p.Seats > 0 && len(p.Spreads) > 0 {
		var spreads []string
		for _, region := range slices.Sorted(maps.Keys(p.Spreads)) {
			spreads = append(spreads, fmt.Sprint(Plain(region), ": ", p.Spreads[region]))
		}
		fmt.Fprintf(w, "%-20s %s (the most seats of a committee that one region holds)\n", "spread", strings.Join(spreads, ", "))
	}
	if p.Doubtful > 0 {
		fmt.Fprintf(w, "%-20s %d, who may be liars that left and came back (apply --trust says that they are not)\n", "untrusted spares", p.Doubtful)
	}
	for _, risk := range p.Risks {
		fmt.Fprintf(w, "%-20s %s\n", "risk", risk)
	}
	warmUp := time.Duration(p.WarmUpMS) * time.Millisecond
	switch {
	case p.Steps == 0:
		fmt.Fprintln(w, "Nothing would change.")
	case p.Epoch == 0:
		fmt.Fprintf(w, "Nothing was changed. It would take %s; one that gives collectors new lines has a warm-up of %v.\n", Count(p.Steps, "step"), warmUp)
	default:
		if p.FirstWindow != 0 {
			fmt.Fprintf(w, "The lines change at window %d. A new line is blind until its collectors have learnt it.\n", p.FirstWindow)
		}
		fmt.Fprintf(w, "Staged as epoch %d. It takes %s; one that gives collectors new lines has a warm-up of %v.\n", p.Epoch, Count(p.Steps, "step"), warmUp)
	}
}

// ChangeProgress prints how far changes have come.
func ChangeProgress(w io.Writer, p client.ChangeProgress) {
	if p.Done {
		fmt.Fprintf(w, "Epoch %d is in effect, and no change is under way.\n", p.Epoch)
		return
	}
	fmt.Fprintf(w, "%-20s %s, by %s, in epoch %d\n", "under way", p.What, Plain(p.By), p.Epoch)
	switch {
	case p.FirstWindow != 0:
		fmt.Fprintf(w, "%-20s epoch %d starts at window %d\n", "next", p.Staged, p.FirstWindow)
	case p.Staged != 0:
		fmt.Fprintf(w, "%-20s epoch %d warms up until %s at least\n", "next", p.Staged, when(p.ReadyAt))
	}
	if !p.LearntAt.IsZero() {
		fmt.Fprintf(w, "%-20s they warm up until %s\n", "new lines", when(p.LearntAt))
	}
	some(w, "collectors not ready", p.WaitingFor)
	some(w, "lines not warm", p.ColdLines)
	some(w, "lines to move", p.LinesToMove)
	some(w, "collectors to leave", p.Leaving)
	if p.StaleSeats > 0 {
		fmt.Fprintf(w, "%-20s %d\n", "seats to draw", p.StaleSeats)
	}
	if p.PerLine != 0 {
		fmt.Fprintf(w, "%-20s %d seats\n", "widening to", p.PerLine)
	}
	some(w, "held up by lines", p.Holding)
}

// Committees is the table of who sits where.
var Committees = Table[client.Committee]{
	Columns: []string{"committee", "lines", "members", "region"},
	Row: func(c client.Committee) []string {
		members := make([]string, len(c.Members))
		for i, m := range c.Members {
			if members[i] = m.Name; m.State != "seated" {
				members[i] += " (" + strings.Replace(m.State, "doubtful", "untrusted", 1) + ")" // The API keeps its first word for that.
			}
		}
		return []string{number(c.Index), number(c.Lines), strings.Join(members, ", "), c.Region}
	},
}
