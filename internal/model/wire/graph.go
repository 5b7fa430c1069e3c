package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
	"unicode/utf8"
)

// KindGraph is a collector's answer to a Why that has a Graph. It gets no Status.
//
// Its body is the question's ID in 8 bytes, then a byte that is 1 if series were left out, and then the series
// in order of name. Each is the length of its name in a byte, the name, and a Point for each of the
// question's Spans, as three float32. All is big-endian.
const KindGraph Kind = 40

const (
	// MaxGraphSeries is how many series one answer may have.
	MaxGraphSeries = 32
	// GraphMinutes is how far back a graph goes, at most.
	GraphMinutes = 24*60 + coarseMinutes - 1
	// A graph has a point for each of the last fineMinutes, and one for every coarseMinutes before.
	fineMinutes, coarseMinutes = 60, 5

	coarsePoints = (24*60 - fineMinutes) / coarseMinutes
	pointSize    = 12
	maxGraphSize = 9 + MaxGraphSeries*(1+MaxMetricName+(coarsePoints+fineMinutes+coarseMinutes)*pointSize)
)

// A Minute is counted from the Unix epoch.
type Minute int64

// MinuteOf returns the minute that holds a time.
func MinuteOf(t time.Time) Minute { return Minute(t.Unix() / 60) }

// Start returns the minute's first instant, in UTC.
func (m Minute) Start() time.Time { return time.Unix(60*int64(m), 0).UTC() }

// A GraphQuery asks for a line's day before the minute End. It is for the series whose names contain Metric.
type GraphQuery struct {
	End    Minute `json:"end"`
	Metric string `json:"metric,omitempty"`
}

// A Span is the minutes [From, To) that one point stands for.
type Span struct{ From, To Minute }

// Spans returns those of the answer's points, oldest first.
func (q GraphQuery) Spans() (spans []Span) {
	fine := (q.End - fineMinutes) / coarseMinutes * coarseMinutes
	for from := fine - coarsePoints*coarseMinutes; from < fine; from += coarseMinutes {
		spans = append(spans, Span{from, from + coarseMinutes})
	}
	for from := fine; from < q.End; from++ {
		spans = append(spans, Span{from, from + 1})
	}
	return spans
}

// A Point is a series' mean in a Span, and the least and most that were healthy at its end.
// NaN is not known. An infinite bound is none.
type Point struct{ Value, Low, High float32 }

// NoPoint returns the Point of which nothing is known.
func NoPoint() Point {
	unknown := float32(math.NaN())
	return Point{unknown, unknown, unknown}
}

// A Series has one Point for each Span.
type Series struct {
	Name   string
	Points []Point
}

// A Graph is what one collector measured on one line.
type Graph struct {
	// Series are in order of name. More says that there were over MaxGraphSeries.
	Series []Series
	More   bool
}

// Frame returns g as a whole frame that answers a question.
func (g Graph) Frame(id uint64) []byte {
	body := append(binary.BigEndian.AppendUint64(nil, id), 0)
	if g.More {
		body[8] = 1
	}
	for _, s := range g.Series {
		body = append(append(body, byte(len(s.Name))), s.Name...)
		for _, p := range s.Points {
			for _, x := range [...]float32{p.Value, p.Low, p.High} {
				body = binary.BigEndian.AppendUint32(body, math.Float32bits(x))
			}
		}
	}
	return Frame(KindGraph, body)
}

var errGraph = errors.New("malformed graph")

// SplitGraph returns the question that a KindGraph frame's body answers, and the rest for DecodeGraph.
func SplitGraph(body []byte) (id uint64, graph []byte, _ error) {
	if len(body) < 9 || len(body) > maxGraphSize {
		return 0, nil, errGraph
	}
	return binary.BigEndian.Uint64(body), body[8:], nil
}

// DecodeGraph reads a graph with so many points a series. Its names are distinct and fit to show, and its values finite or NaN.
func DecodeGraph(data []byte, points int) (g Graph, _ error) {
	if len(data) == 0 {
		return Graph{}, errGraph
	}
	number := func() float32 {
		x := math.Float32frombits(binary.BigEndian.Uint32(data))
		data = data[4:]
		return x
	}
	g.More, data = data[0] == 1, data[1:]
	for last := ""; len(data) > 0; {
		size := int(data[0])
		if size > MaxMetricName || len(data) < 1+size+points*pointSize || len(g.Series) == MaxGraphSeries {
			return Graph{}, errGraph
		}
		s := Series{string(data[1 : 1+size]), make([]Point, points)}
		if s.Name <= last || !utf8.ValidString(s.Name) {
			return Graph{}, errGraph
		}
		data, last = data[1+size:], s.Name
		for i := range s.Points {
			if s.Points[i] = (Point{number(), number(), number()}); math.IsInf(float64(s.Points[i].Value), 0) {
				s.Points[i] = NoPoint()
			}
		}
		g.Series = append(g.Series, s)
	}
	return g, nil
}
