package check

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
)

// A stage is one of the commits that make a window readable, in their order.
type stage int

const (
	setStage    stage = iota // the set and its undecided lines
	recordStage              // the labelled record and its blind lines
	lateStage                // the final list of late alerts
	stages
)

func stageOf(ask record.Ask) stage {
	switch ask {
	case record.AskSet, record.AskUndecided:
		return setStage
	case record.AskLate:
		return lateStage
	}
	return recordStage
}

// sighting is what readers were told of one stage of a window.
type sighting struct {
	// seen is the end of the first read that had it, and gone that of the first that found it lost in a restore.
	seen, gone record.Time
	// absent is the start of the last read that was told that it is yet to come.
	absent record.Time
}

func (c *checker) sighting(window int64, s stage) *sighting {
	if c.sightings[window] == nil {
		c.sightings[window] = new([stages]sighting)
	}
	return &c.sightings[window][s]
}

type resource struct {
	window int64
	ask    record.Ask
}

// checkBytes wants all answers for one resource to be the same, and returns the first read of each.
func (c *checker) checkBytes() (first map[resource]record.Read) {
	slices.SortFunc(c.Reads, func(a, b record.Read) int { return cmp.Compare(a.Ended, b.Ended) })
	first, numbers, reported := map[resource]record.Read{}, map[string]int64{}, map[string]bool{}
	for i := range c.Reads {
		read := &c.Reads[i]
		if read.Code != http.StatusOK {
			continue
		}
		if _, known := numbers[read.Sum]; !known {
			var named struct{ Window int64 }
			c.parse(*read, &named)
			numbers[read.Sum] = named.Window
		}
		key := resource{read.Window, read.Ask}
		if read.Ask == record.AskLatest {
			read.Window, key = numbers[read.Sum], resource{numbers[read.Sum], record.AskWindow}
		} else if numbers[read.Sum] != read.Window {
			c.fail(SameBytes, read.Window, "aggregator %d answered with window %d", read.Replica, numbers[read.Sum])
		}
		if before, ok := first[key]; !ok {
			first[key] = *read
			s := c.sighting(read.Window, stageOf(read.Ask))
			s.seen = cmp.Or(s.seen, read.Ended)
		} else if before.Sum != read.Sum && !reported[read.Sum] {
			reported[read.Sum] = true
			c.fail(SameBytes, read.Window, "as its %s, aggregator %d showed %s at %v, and aggregator %d showed %s at %v",
				key.ask, before.Replica, before.Sum, before.Ended, read.Replica, read.Sum, read.Ended)
		}
	}
	return first
}

func (c *checker) parse(read record.Read, into any) {
	if err := json.Unmarshal(c.Bodies[read.Sum], into); err != nil {
		c.fail(SameBytes, read.Window, "aggregator %d sent a body that does not parse: %v", read.Replica, err)
	}
}

// checkOrder holds each read against all that had ended before it began. The
// reads are in order of their ends, and all are timed by one clock.
func (c *checker) checkOrder() {
	highest := make([][stages]int64, len(c.Reads)+1) // of the windows that the first i reads showed to have reached each stage
	for i, read := range c.Reads {
		highest[i+1] = highest[i]
		for s := range stageOf(read.Ask) + 1 {
			if read.Code == http.StatusOK {
				highest[i+1][s] = max(highest[i][s], read.Window)
			}
		}
	}
	for _, read := range c.Reads {
		earlier, _ := slices.BinarySearchFunc(c.Reads, read.Began, func(r record.Read, t record.Time) int { return cmp.Compare(r.Ended, t) })
		switch shown := highest[earlier][stageOf(read.Ask)]; {
		case read.Code == http.StatusServiceUnavailable, read.Code == http.StatusGone && c.mayLose(read):
		case read.Code != http.StatusOK && read.Code != http.StatusNotFound:
			c.fail(Kept, read.Window, "aggregator %d answered %d for its %s at %v", read.Replica, read.Code, read.Ask, read.Ended)
		case read.Ask == record.AskLatest && read.Window < shown:
			c.fail(Latest, shown, "it had been read, and then aggregator %d said at %v that the latest is %d", read.Replica, read.Ended, read.Window)
		case read.Ask != record.AskLatest && read.Code == http.StatusNotFound && read.Window <= shown && !c.outOfTurn(read):
			c.fail(InOrder, read.Window, "aggregator %d said at %v that its %s is yet to come, after that of window %d was read", read.Replica, read.Ended, read.Ask, shown)
		}
		if s := c.sighting(read.Window, stageOf(read.Ask)); read.Code == http.StatusNotFound {
			s.absent = max(s.absent, read.Began)
		}
	}
}

// outOfTurn reports whether a read was of a missed window's late list, which nobody had read.
func (c *checker) outOfTurn(read record.Read) bool {
	return read.Ask == record.AskLate && c.missed[read.Window] && cmp.Or(c.sighting(read.Window, lateStage).seen, record.Never) >= read.Began
}

// checkSweep wants every replica that is up to hold every window at the end.
func (c *checker) checkSweep() {
	reached := make([]int64, c.Aggregators)
	for _, read := range c.Reads {
		if read.Final && read.Ask == record.AskLate && (read.Code == http.StatusOK || read.Code == http.StatusGone && c.mayLose(read)) {
			reached[read.Replica] = max(reached[read.Replica], read.Window)
		}
	}
	for replica, last := range reached {
		if last < c.Last && !c.timeline.down(replica, c.Close(c.Last)) {
			c.fail(Kept, max(last+1, c.First), "aggregator %d did not serve it at the end", replica)
		}
	}
}
