package graph

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkMinute keeps the graphs of 3,500 lines with 5 noisy metrics, a hundredth of which are faulty at any time.
// -benchtime 1440x is a day. Writes are counted in whole pages, as if the system wrote each row out before the next.
func BenchmarkMinute(b *testing.B) {
	for _, every := range []time.Duration{10 * time.Second, time.Minute} {
		b.Run(fmt.Sprint("polled every ", every), func(b *testing.B) {
			const page = 4096
			d, random, folder := detect.New(detect.Config{}, every), rand.New(rand.NewPCG(1, 2)), Folder(b.TempDir())
			d.SetLines(names(1_000_000, 1_003_500))
			w, minute, totals := NewWriter(folder), noon-detect.WarmUp, make([]float64, len(d.Lines()))
			for ; minute < noon; minute++ {
				poll(d, minute, every, random, totals)
			}
			var size, written int
			var took time.Duration
			for ; b.Loop(); minute++ {
				poll(d, minute, every, random, totals)
				began := time.Now()
				row := w.Row(minute, d.Lines(), d.TakePoints)
				must.Do(w.Append(row))
				if took += time.Since(began); w.first == minute {
					size = 0
				}
				written += ((size+len(row)+page-1)/page - size/page) * page
				size += len(row)
			}
			began := time.Now()
			for _, line := range d.Lines()[len(d.Lines())-10:] {
				if g := folder.Read(line, wire.GraphQuery{End: minute}); len(g.Series) != 5 {
					b.Fatalf("%d series", len(g.Series))
				}
			}
			b.ReportMetric(time.Since(began).Seconds()*1000/10, "ms/read")
			b.ReportMetric(float64(took)/float64(b.N), "ns/op")
			b.ReportMetric(float64(written)/1e6*24*60/float64(b.N), "MB/day")
			with := heap()
			runtime.KeepAlive(w)
			b.ReportMetric((with-heap())/1024, "KiB-held")
			runtime.KeepAlive(d)
		})
	}
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func poll(d *detect.Detector, minute wire.Minute, every time.Duration, random *rand.Rand, totals []float64) {
	var ids [5]detect.MetricID
	for i, name := range []string{"rx_power_dbm", "snr_margin_db", "rtt_ms", "crc_errors", "rx_bytes_total"} {
		ids[i], _ = d.Metric(name)
	}
	day := math.Sin(2 * math.Pi * float64(minute) / (24 * 60))
	for at := minute.Start(); wire.MinuteOf(at) == minute; at = at.Add(every) {
		for line := range totals {
			own, fault := float64(line%17), 0.0
			if minute >= noon && (line+int(minute)/30)%100 == 0 {
				fault = 1
			}
			totals[line] += math.Round(every.Seconds() * 1e5 * (1 + own) * math.Exp(day/2+0.3*random.NormFloat64()))
			for i, value := range [...]float64{
				-15 - own/2 + 0.3*day + 0.1*random.NormFloat64() - 12*fault,
				12 + own - day + 0.3*random.NormFloat64() - 10*fault,
				(8 + own) * (1 + 0.05*random.ExpFloat64() + 5*fault),
				math.Floor(random.ExpFloat64() * (0.3 + 1000*fault)),
				totals[line],
			} {
				d.Observe(line, ids[i], at, value)
			}
		}
		d.Close(at.UnixNano() / int64(every))
	}
}
