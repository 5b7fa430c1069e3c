package detect

import (
	"fmt"
	"math"
	"testing"
)

// BenchmarkFibre times a window of 3,500 Huawei lines, with states in each window and light in every thirtieth.
func BenchmarkFibre(b *testing.B) {
	const lines = 3500
	names := [...]string{"hwGponDeviceOntControlRunStatus", "hwGponDeviceOntControlLastDownCause", "hwGponOntOpticalDdmRxPower"}
	for _, c := range []struct {
		every int
		off   bool
	}{{1, false}, {1, true}, {6, false}} {
		b.Run(fmt.Sprintf("poll=%ds/off=%v", 10*c.every, c.off), func(b *testing.B) {
			d, streams, off := newBench(b, lines, Config{}), make([]Stream, lines*len(names)), false
			window := func() []float64 {
				for line := range lines {
					values := [...]float64{1, 13, math.Round(-2000 + 4*d.random.NormFloat64())}
					if off {
						values = [...]float64{2, 13, math.MaxInt32}
					}
					for i, every := range [...]int{c.every, c.every, 30} {
						if st := &streams[line*len(names)+i]; (d.window+line/16)%every == 0 {
							st.Metric = names[i]
							d.Take(line, st, Sample{Time: timeOf(10*d.window + 3), Value: values[i]})
						}
					}
				}
				d.window++
				return d.Close(int64(firstTest + d.window - 1))
			}
			for w := range 800 {
				off = c.off && w > 780
				window()
			}
			for b.Loop() {
				if p := window()[0]; math.IsNaN(p) != off {
					b.Fatalf("p is %g", p)
				}
			}
		})
	}
}
