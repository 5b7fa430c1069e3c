package detect

import (
	"testing"
	"time"
)

// It is asked for each anchor of each line.
func TestAMeaningIsWorkedOutOnceForEachConfig(t *testing.T) {
	d := New(Config{}, time.Second)
	if allocations := testing.AllocsPerRun(10, func() { d.Ignores("snr_margin_db") }); allocations > 0 {
		t.Errorf("to ask again takes %v allocations", allocations)
	}
	d.Reconfigure(Config{Metrics: map[string]MetricConfig{"snr_margin_db": {Ignore: true}}})
	if !d.Ignores("snr_margin_db") {
		t.Error("the new config's ignore is not seen")
	}
}
