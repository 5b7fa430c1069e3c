package check

import (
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

// mayLose reports whether a restore allows a read to find its window gone:
// nobody had read it before the backup, and it closed before the cluster was back.
func (c *checker) mayLose(read record.Read) bool {
	seen := record.Never
	if w := c.windows[read.Window]; w != nil {
		seen = w.seen
	}
	return c.undone(c.Close(read.Window).Add(-patience), seen, read.Ended)
}

// checkRestores finds the windows that were lost, and wants none to be shown or decided afterwards.
func (c *checker) checkRestores() {
	for _, read := range c.Reads {
		switch gone, lost := c.lost[read.Window]; {
		case read.Code == http.StatusGone && !lost && c.mayLose(read):
			c.lost[read.Window] = read.Ended
		case read.Code == http.StatusOK && lost && gone < read.Began:
			c.fail(StaysLost, read.Window, "it was gone at %v, and aggregator %d showed it at %v", gone, read.Replica, read.Ended)
		}
	}
	for _, f := range c.Faults {
		for number, w := range c.windows {
			if f.Effect == record.Undone && c.Close(number).Add(c.slack) < f.End && w.committed > f.End.Add(c.slack) {
				c.fail(StaysLost, number, "it closed before the restore, and was decided after it, at %v", w.committed)
			}
		}
	}
	c.result.Lost = len(c.lost)
}

// predecessor returns the window whose digest w must carry, if it was read. Those that survive a restore skip the lost ones.
func (c *checker) predecessor(w *window) *window {
	number := w.Number - 1
	for c.lost[w.Number] == 0 && c.lost[number] != 0 {
		number--
	}
	return c.windows[number]
}
