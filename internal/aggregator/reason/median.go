package reason

import (
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Draw joins collectors' answers into a line's graph. The committees are those that have had the line, the latest first,
// each with all its seats. An earlier one only fills the gaps before a later one's last point.
// A seat whose answer is absent or malformed is silent.
func Draw(query wire.GraphQuery, committees [][]uint32, answers Graphs) client.Graph {
	spans := query.Spans()
	g := client.Graph{From: spans[0].From.Start(), To: query.End.Start(), Series: []client.GraphSeries{}}
	drawn := map[string][]client.GraphPoint{}
	for i, members := range committees {
		said, answered, more := map[string][][]wire.Point{}, 0, 0
		for _, collector := range members {
			own, _ := wire.DecodeGraph(answers[collector], len(spans))
			for _, s := range own.Series {
				said[s.Name] = append(said[s.Name], s.Points)
			}
			if answered += min(1, len(own.Series)); own.More {
				more++
			}
		}
		if g.More = g.More || 2*more > len(members); i == 0 {
			g.Seats, g.Answered = len(members), answered
		}
		for name, versions := range said {
			if points := fill(drawn[name], spans, versions, len(members)); points != nil {
				drawn[name] = points
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(drawn)) {
		g.Series = append(g.Series, client.GraphSeries{Metric: name, Points: drawn[name]})
	}
	return g
}

// fill returns a series' points: those of later committees, and this one's where they have none.
func fill(later []client.GraphPoint, spans []wire.Span, versions [][]wire.Point, seats int) (points []client.GraphPoint) {
	for at, span := range spans {
		if len(later) > 0 && later[0].Start.Equal(span.From.Start()) {
			if points, later = append(points, later[0]), later[1:]; len(later) == 0 {
				break
			}
		} else if point, agreed := join(versions, at, seats); agreed {
			point.Start, point.Seconds = span.From.Start(), 60*int(span.To-span.From)
			points = append(points, point)
		}
	}
	return points
}

// join returns one point of a series, if a majority of the seats measured it.
func join(versions [][]wire.Point, at, seats int) (_ client.GraphPoint, agreed bool) {
	if 2*len(versions) <= seats {
		return client.GraphPoint{}, false
	}
	said := make([]float32, 0, len(versions))
	of := func(number func(wire.Point) float32) *client.Range {
		said = said[:0]
		for _, points := range versions {
			if x := number(points[at]); !math.IsNaN(float64(x)) {
				said = append(said, x)
			}
		}
		return medianRange(said, seats)
	}
	value := of(func(p wire.Point) float32 { return p.Value })
	if value == nil {
		return client.GraphPoint{}, false
	}
	point := client.GraphPoint{Value: *value, Collectors: len(said)}
	point.HealthyFrom, point.HealthyTo = of(func(p wire.Point) float32 { return p.Low }), of(func(p wire.Point) float32 { return p.High })
	return point, true
}

// medianRange returns where the median of all the seats must lie, whatever the silent ones would say, or nil if that has no bounds.
//
// A majority of the seats said Min or more, and a majority said Max or less. Each majority has an honest member.
// So liars can widen the range, but cannot move it off what honest collectors measured.
func medianRange(said []float32, seats int) *client.Range {
	majority := seats/2 + 1
	if len(said) < majority {
		return nil
	}
	slices.Sort(said)
	r := client.Range{Min: short(said[len(said)-majority]), Max: short(said[majority-1])}
	if math.IsInf(r.Min, 0) || math.IsInf(r.Max, 0) {
		return nil
	}
	return &r
}

// short drops the digits that show only a float32's rounding, and the sign of a zero.
func short(x float32) float64 {
	if x == 0 {
		return 0
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(float64(x), 'g', digits, 64), 64)
	return rounded
}
