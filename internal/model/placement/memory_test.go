package placement

import (
	"runtime"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkEpochMemory gives the bytes a line that an aggregator holds, and those that it allocates to load them.
func BenchmarkEpochMemory(b *testing.B) {
	const lines = 20_000_000
	data := must.Get(must.Get(Synthetic(lines, 12_000, 21, Key{})).MarshalBinary())
	for b.Loop() {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		epoch := must.Get(UnmarshalEpoch(data))
		runtime.GC()
		runtime.ReadMemStats(&after)
		runtime.KeepAlive(epoch)
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/lines, "held-B/line")
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/lines, "allocated-B/line")
	}
}

func BenchmarkDecodingAnEpoch(b *testing.B) {
	encoded := must.Get(must.Get(Synthetic(2_000_000, 12_000, 21, Key{})).MarshalBinary())
	b.ReportAllocs()
	for b.Loop() {
		must.Get(UnmarshalEpoch(encoded))
	}
}
