package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

func TestASeriesKeepsItsPaceWhileOthersArePruned(t *testing.T) {
	table, now := streamTable{edition: 1}, time.Unix(1.8e9, 0)
	lines, series := map[string]*hearing{}, map[string]*feed.Series{}
	poll := func(name string, line *hearing) *streamRow {
		if series[name] == nil {
			series[name] = &feed.Series{Subject: new(feed.Subject), Name: &feed.Name{Metric: name}}
		}
		row := table.enter(line, series[name])
		row.note(arrivalOf(now, now, 0), 10*time.Second)
		return row
	}
	gone, stays := new(hearing), new(hearing)
	lines["gone"], lines["stays"] = gone, stays
	for i := range 100 {
		poll(fmt.Sprint("stopped", i), stays)
		poll(fmt.Sprint("moved", i), gone)
	}
	for range 40 {
		now = now.Add(time.Minute)
		poll("live", stays)
	}
	delete(lines, "gone")
	table.prune(lines, now)
	if row := table.find(stays, series["live"]); len(table.rows) != 1 || row == nil || row.Interval != time.Minute {
		t.Errorf("of %d rows, the live one is %+v", len(table.rows), row)
	}
	if row := poll("moved99", gone); row.Interval != 0 || table.slowest(gone) != 0 { // A fetch may still have the line.
		t.Errorf("a pruned line's series is %+v", row)
	}
}
