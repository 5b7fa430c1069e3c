package wire

import (
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
)

// A Drawing gathers a line's minutes into the answer to a query.
type Drawing struct {
	metric string
	spans  []Span
	series map[string][]mean
}

// A mean is of the values of so many minutes. Its bounds are the last one's.
type mean struct {
	Point
	minutes float32
}

// NewDrawing returns an empty Drawing.
func NewDrawing(query GraphQuery) *Drawing {
	return &Drawing{query.Metric, query.Spans(), map[string][]mean{}}
}

// Add takes a minute of a series, if the query asks for it. Minutes must come in order.
func (d *Drawing) Add(name string, minute Minute, point Point) {
	at := sort.Search(len(d.spans), func(i int) bool { return d.spans[i].To > minute })
	if at == len(d.spans) || minute < d.spans[at].From || math.IsNaN(float64(point.Value)) || !strings.Contains(name, d.metric) {
		return
	}
	if d.series[name] == nil {
		d.series[name] = make([]mean, len(d.spans))
	}
	m := &d.series[name][at]
	m.minutes++
	point.Value = m.Value + (point.Value-m.Value)/m.minutes
	m.Point = point
}

// Graph returns the answer.
func (d *Drawing) Graph() Graph {
	names := slices.Sorted(maps.Keys(d.series))
	g := Graph{More: len(names) > MaxGraphSeries}
	for _, name := range names[:min(len(names), MaxGraphSeries)] {
		points := make([]Point, len(d.spans))
		for i, m := range d.series[name] {
			if points[i] = m.Point; m.minutes == 0 {
				points[i] = NoPoint()
			}
		}
		g.Series = append(g.Series, Series{Name: name, Points: points})
	}
	return g
}
