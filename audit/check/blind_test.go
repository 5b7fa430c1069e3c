package check

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// blindAfter has a set leave the healthy line undecided, for want of one of three reports.
func blindAfter(ms int64) func(*told) {
	return func(t *told) {
		t.blind, t.undecided, t.degraded = []string{"off", "ok"}, []string{"ok"}, 2
		t.latency, t.seenAfter = ms, time.Duration(ms+10)*time.Millisecond
	}
}

func TestEachCauseOfBlindnessHasOnlyItsStatedCost(t *testing.T) {
	calm, outage := simulated(true, 1, 2), []string{"1090 1100 kill down 0,1"}
	realTime := both(calm, func(r *record.Record) { r.Simulated = false })
	tryExcuses(t, NotBlinded, blindAfter(10), map[string]excuse{
		"a set that does not wait after an outage":  {faults: outage, after: calm},
		"after a short one":                         {faults: []string{"1095 1100 kill down 0,1"}, after: calm},
		"or after a moment without a majority":      {faults: []string{"1098 1100 kill down 0,1"}, after: calm, holds: true},
		"or one that left under 3 s with no leader": {faults: []string{"1096 1100 kill down 0,1"}, after: calm, holds: true},
		"another committee that is cut off":         {faults: []string{"1090 1130 committee-cut-off split", "1090 1130 cut-off/z none"}, after: calm},
		"its own":                                   {faults: []string{"1090 1130 committee-cut-off split", "1090 1130 cut-off/a none"}, after: calm, holds: true},
		"collectors that have just been scattered":  {faults: []string{"1090 1130 split-collectors split"}, after: calm, holds: true},
		"ones that have long had their links":       {faults: []string{"1060 1130 split-collectors split"}, after: calm},
		"an owner's failure in real time":           {faults: []string{"1101 1130 kill down 1"}, after: realTime, holds: true},
		"another aggregator's":                      {faults: []string{"1101 1130 kill down 0"}, after: realTime},
	})
	tryExcuses(t, NotBlinded, blindAfter(2100), map[string]excuse{
		"a set that has waited after an outage": {faults: outage, after: calm, holds: true},
		"one that a failure has slowed":         {faults: []string{"1101 1130 kill down 0"}, after: realTime, holds: true},
	})
}
