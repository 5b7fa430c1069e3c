package check

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"

	"github.com/quorvet/quorvet/audit/record"
)

// checkEvents wants the incidents' events to be numbered without gaps, alike on
// every replica, and never taken back but by a restore. The reads are in order of their ends.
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
		maps.DeleteFunc(seen, func(_ int64, s sighting) bool { return c.undone(s.at, s.at, read.Ended) })
		var page struct {
			Items []json.RawMessage
			Last  int64
		}
		c.parse(read, &page)
		if next, ok := seen[page.Last+1]; ok && next.at < read.Began {
			c.fail(SameEvents, 0, "event %d was read at %v, and aggregator %d lacked it at %v", page.Last+1, next.at, read.Replica, read.Ended)
		}
		for i, text := range page.Items {
			var event struct{ Seq int64 }
			err := json.Unmarshal(text, &event)
			switch before, ok := seen[event.Seq]; {
			case err != nil || event.Seq != read.After+int64(i)+1:
				c.fail(SameEvents, 0, "aggregator %d gave %s as event %d", read.Replica, text, read.After+int64(i)+1)
			case !ok:
				seen[event.Seq] = sighting{text, read.Ended}
			case !bytes.Equal(before.text, text):
				c.fail(SameEvents, 0, "an event was %s, and on aggregator %d it is %s", before.text, read.Replica, text)
			}
		}
	}
	c.result.Events = len(seen)
}
