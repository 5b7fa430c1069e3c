package check

import (
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
)

// checkExplanations holds evidence, histories and suspects against the windows and the truth.
func (c *checker) checkExplanations() {
	type subject struct {
		line   string
		window int64
	}
	quarantined, judged, framed := map[subject][]string{}, map[string]bool{}, map[string]bool{}
	for _, read := range c.Explanations {
		if read.Code != http.StatusOK || judged[read.Sum] {
			continue
		}
		switch judged[read.Sum] = true; read.Ask {
		case record.AskEvidence:
			now, key := c.quarantinedIn(read), subject{read.Line, read.Window}
			if before, ok := quarantined[key]; ok && !slices.Equal(before, now) {
				c.fail(Explained, read.Window, "the evidence on %s had %v quarantined, and at %v it had %v", read.Line, before, read.Ended, now)
			}
			quarantined[key] = now
		case record.AskHistory:
			c.checkHistory(read)
		case record.AskSuspects:
			c.checkSuspects(read, framed)
		}
	}
}

func (c *checker) quarantinedIn(read record.Read) (names []string) {
	var evidence struct {
		Testimonies []struct{ Collector, Verdict string }
	}
	c.parse(read, &evidence)
	for _, t := range evidence.Testimonies {
		if t.Verdict == "quarantined" {
			names = append(names, t.Collector)
		}
	}
	slices.Sort(names)
	return names
}

// checkHistory wants each window of a line's spells to say the same of it.
func (c *checker) checkHistory(read record.Read) {
	var history struct {
		Items []struct {
			State   string
			From    int64 `json:"from_window"`
			Through int64 `json:"through_window"`
		}
	}
	c.parse(read, &history)
	for _, spell := range history.Items {
		for number := max(spell.From, c.First); number <= min(spell.Through, c.Last); number++ {
			w := c.windows[number]
			if w == nil || w.blind == nil || c.lost(number, recordStage) {
				continue
			}
			notOff := spell.State == "off" && w.off != nil && !slices.Contains(w.off.Lines, read.Line)
			if notOff || spell.State == "alert" && !c.alerted(w, read) || spell.State == "blind" && !slices.Contains(w.blind.Lines, read.Line) {
				c.fail(Explained, number, "at %v the history of %s said %q, and the window does not", read.Ended, read.Line, spell.State)
				return
			}
		}
	}
}

// alerted reports whether a history may say that its line alerted in a window. A restore can take a late list that
// nobody has read. Between the backup and the restore, any undecided line may have been on it. An alert that is
// shown before or after must be one that the restore kept.
func (c *checker) alerted(w *window, history record.Read) bool {
	cut := c.addendumCut(w) || c.darkAddendumCut(w)
	if cut && c.undone(history.Began, history.Ended, record.Never) && w.undecided != nil && slices.Contains(w.undecided.Lines, history.Line) {
		return true
	}
	if gone := c.sighting(w.Number, lateStage).gone; gone != 0 && !w.alerts(history.Line) {
		if !c.undone(history.Began, history.Ended, gone) {
			return w.kept.alerts(history.Line)
		} else if w.late == nil {
			return w.undecided == nil || slices.Contains(w.undecided.Lines, history.Line)
		}
	}
	return w.alerts(history.Line) || w.alertsLate(history.Line)
}

// checkSuspects wants no honest collector to be accused of anything but silence.
func (c *checker) checkSuspects(read record.Read, framed map[string]bool) {
	var suspects struct {
		Items []struct{ Collector, Behaviour string }
	}
	c.parse(read, &suspects)
	for _, s := range suspects.Items {
		lies := slices.ContainsFunc(c.Duties, func(d record.Duty) bool { return d.Collector == s.Collector && d.Lies })
		if !lies && s.Behaviour != "withholding" && !framed[s.Collector] {
			framed[s.Collector] = true
			c.fail(NotFramed, 0, "%s is honest, and at %v was named for %s", s.Collector, read.Ended, s.Behaviour)
		}
	}
}
