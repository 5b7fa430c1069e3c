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

// predecessor returns the window whose digest w must carry, if it was read. Those that survive a restore skip the lost ones.
func (c *checker) predecessor(w *window) *window {
	number := w.Number - 1
	for !c.lost(w.Number, recordStage) && c.lost(number, recordStage) {
		number--
	}
	return c.windows[number]
}
