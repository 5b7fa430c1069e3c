package collector

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASeriesKeepsItsMetricThroughAChangeOfLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(1, 21)))
		b.poll(warmUp)
		b.assign(assignment(0, names(0, 20)))
		b.polled = names(1, 20)
		for range 3 * window / time.Second {
			b.write("dsl,line=L3,way=up snr=3 %d", time.Now().UnixMilli())
			b.poll(time.Second)
		}
		b.wantLast(nil, []uint32{0})
	})
}
