package check

import (
	"bytes"
	"encoding/json"
	"net/http"

	"github.com/quorvet/quorvet/audit/record"
)

// checkEvents wants the incidents' events to be numbered without gaps, alike on
// every replica, and never taken back. A restore may lose the latest and skip
// numbers, but not use one again. The reads are in order of their ends.
func (c *checker) checkEvents() {
	type sighting struct {
		text json.RawMessage
		at   record.Time
	}
	seen := map[int64]sighting{}
	for _, read := range c.EventReads {
		if read.Code != http.StatusOK {
			continue
		}
		var page struct {
			Items []json.RawMessage
			Last  int64
		}
		c.parse(read, &page)
		// owed says that the answer may not lack an event, and restored that it may skip numbers.
		owed := func(seq int64) bool {
			s, ok := seen[seq]
			return ok && s.at < read.Began && !c.undone(s.at, s.at, read.Ended)
		}
		restored := c.undone(0, record.Never, read.Ended)
		if owed(page.Last + 1) {
			c.fail(SameEvents, 0, "event %d was read at %v, and aggregator %d lacked it at %v", page.Last+1, seen[page.Last+1].at, read.Replica, read.Ended)
		}
		next := read.After + 1
		for _, text := range page.Items {
			var event struct{ Seq int64 }
			err := json.Unmarshal(text, &event)
			switch before, ok := seen[event.Seq]; {
			case err != nil || event.Seq < next || event.Seq > next && (!restored || owed(next)):
				c.fail(SameEvents, 0, "aggregator %d gave %s as event %d", read.Replica, text, next)
			case !ok:
				seen[event.Seq] = sighting{text, read.Ended}
			case !bytes.Equal(before.text, text):
				c.fail(SameEvents, 0, "an event was %s, and on aggregator %d it is %s", before.text, read.Replica, text)
			}
			next = event.Seq + 1
		}
	}
	c.result.Events = len(seen)
}
