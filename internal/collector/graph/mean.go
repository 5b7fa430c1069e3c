package graph

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Each line takes a pass over one shelf of the day's files. So at most mostPooled stand for a place, and only those that are read within poolPatience.
const (
	mostPooled   = 32
	poolPatience = 600 * time.Millisecond
)

// ReadMean returns the mean of some lines' graphs, or of an even sample if they are many. It has no healthy bounds, since each line has its own.
func (f Folder) ReadMean(lines []string, query wire.GraphQuery) (mean wire.Graph) {
	type total struct{ sum, lines float64 }
	totals, sample := map[string][]total{}, min(len(lines), mostPooled)
	for n, began := 0, time.Now(); n < sample && time.Since(began) < poolPatience; n++ {
		own := f.Read(lines[n*len(lines)/sample], query)
		mean.More = mean.More || own.More
		for _, series := range own.Series {
			if totals[series.Name] == nil {
				totals[series.Name] = make([]total, len(series.Points))
			}
			for at, point := range series.Points {
				if value := float64(point.Value); !math.IsNaN(value) {
					t := &totals[series.Name][at]
					t.sum, t.lines = t.sum+value, t.lines+1
				}
			}
		}
	}
	names := slices.Sorted(maps.Keys(totals))
	mean.More = mean.More || len(names) > wire.MaxGraphSeries
	for _, name := range names[:min(len(names), wire.MaxGraphSeries)] {
		series := wire.Series{Name: name}
		for _, t := range totals[name] {
			point := wire.NoPoint()
			if t.lines > 0 {
				point.Value = float32(t.sum / t.lines)
			}
			series.Points = append(series.Points, point)
		}
		mean.Series = append(mean.Series, series)
	}
	return mean
}
