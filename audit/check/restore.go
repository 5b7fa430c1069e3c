package check

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
)

// undone reports whether what was done at some time from one moment to another may have been undone by a restore before at.
func (c *checker) undone(from, to, at record.Time) bool {
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return f.Effect == record.Undone && to >= f.Start && from <= f.End && at > f.End
	})
}

// mayLose reports whether a restore allows a read to find what it asked for gone:
// nobody had read that before the backup, and the window closed before the cluster was back.
func (c *checker) mayLose(read record.Read) bool {
	seen := cmp.Or(c.sighting(read.Window, stageOf(read.Ask)).seen, record.Never)
	return c.undone(c.Close(read.Window).Add(-patience), seen, read.Ended)
}

// lost reports whether a restore took one stage of a window.
func (c *checker) lost(window int64, s stage) bool { return c.sighting(window, s).gone != 0 }

// checkRestores finds what was lost, and wants none of it to be shown or decided afterwards.
func (c *checker) checkRestores() {
	for _, read := range c.Reads {
		switch s := c.sighting(read.Window, stageOf(read.Ask)); {
		case read.Code == http.StatusGone && s.gone == 0 && c.mayLose(read):
			s.gone = read.Ended
		case read.Code == http.StatusOK && s.gone != 0 && s.gone < read.Began:
			c.fail(StaysLost, read.Window, "its %s was gone at %v, and aggregator %d showed it at %v", read.Ask, s.gone, read.Replica, read.Ended)
		}
	}
	for _, f := range c.Faults {
		for number, w := range c.windows {
			if f.Effect == record.Undone && c.Close(number).Add(c.slack) < f.End && w.committed > f.End.Add(c.slack) {
				c.fail(StaysLost, number, "it closed before the restore, and was decided after it, at %v", w.committed)
			}
		}
	}
}

// collectKept wants every replica to have kept the same of each late list that a restore took.
func (c *checker) collectKept() {
	first := map[int64]record.Read{}
	for _, read := range c.Explanations {
		if read.Ask != record.AskKept {
			continue
		}
		if before, known := first[read.Window]; known {
			if before.Sum != read.Sum {
				c.fail(SameBytes, read.Window, "aggregators %d and %d differ on what a restore kept of its late list", before.Replica, read.Replica)
			}
			continue
		}
		first[read.Window] = read
		if w := c.windows[read.Window]; w != nil && read.Code == http.StatusOK {
			w.kept = new(document)
			c.parse(read, w.kept)
			c.checkKept(w)
		}
	}
}

// checkKept wants a list that was cut short to admit it, and to have only alerts that the whole list had or could have had.
func (c *checker) checkKept(w *window) {
	if w.late == nil {
		w.cutShort = c.sighting(w.Number, lateStage).gone
	}
	if w.kept.Complete {
		c.fail(NotHidden, w.Number, "a restore cut its late list short, and the rest says that it is complete")
	}
	for _, a := range w.kept.Alerts {
		switch {
		case w.undecided != nil && !slices.Contains(w.undecided.Lines, a.Line):
			c.fail(LateNamed, w.Number, "a restore kept %s as a late alert, and it was not undecided", a.Line)
		case w.late != nil && !slices.Contains(w.late.Alerts, a):
			c.fail(SameBytes, w.Number, "a restore kept %s as a late alert with e=%d, and the final list had no such alert", a.Line, a.E)
		}
	}
}

// predecessor returns the window whose digest w must carry, if it was read. Those that survive a restore skip the lost ones.
func (c *checker) predecessor(w *window) *window {
	number := w.Number - 1
	for !c.lost(w.Number, recordStage) && c.lost(number, recordStage) {
		number--
	}
	return c.windows[number]
}
