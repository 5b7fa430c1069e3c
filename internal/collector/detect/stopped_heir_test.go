package detect

import (
	"testing"
)

func TestAnHeirAwaitsAProbeThatItHasNeverBeenSent(t *testing.T) {
	const window = 179_900_000
	d := New(Config{}, testWindow)
	d.SetLines([]string{"L1"})
	d.Close(window)
	d.InheritWorked(0, "probe_success")
	id, _ := d.Metric("probe_success")
	if m := d.metrics[id]; !m.series[0].awaited(m, (window+2)*int64(testWindow)) {
		t.Error("the probe is taken to be retired, so other metrics would make the line healthy")
	}
}
