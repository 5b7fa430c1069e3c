package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"testing"
)

func TestTheLargestGraphIsReadAndALargerFrameIsNot(t *testing.T) {
	points, g := len(GraphQuery{End: 30_000_004}.Spans()), Graph{More: true}
	for i := range MaxGraphSeries + 1 {
		g.Series = append(g.Series, Series{fmt.Sprintf("%0*d", MaxMetricName, i), make([]Point, points)})
	}
	if _, _, err := ReadFrame(bytes.NewReader(g.Frame(7)), 0); !errors.Is(err, ErrTooLarge) {
		t.Errorf("with a series too many: %v", err)
	}
	g.Series = g.Series[:MaxGraphSeries]
	_, body, _ := ReadFrame(bytes.NewReader(g.Frame(7)), 0)
	id, data, _ := SplitGraph(body)
	if got, err := DecodeGraph(data, points); id != 7 || !reflect.DeepEqual(got, g) {
		t.Errorf("question %d has %d series: %v", id, len(got.Series), err)
	}
}

func TestAQueryChoosesAmongManySeries(t *testing.T) {
	const noon = 30_000_000
	for metric, want := range map[string]int{"": MaxGraphSeries, "-3": 11, "nothing": 0} {
		d := NewDrawing(GraphQuery{End: noon, Metric: metric})
		for i := range 40 {
			d.Add(fmt.Sprint("metric-", i), noon-1, Point{})
		}
		if g := d.Graph(); len(g.Series) != want || g.More != (metric == "") {
			t.Errorf("%q gives %d series, and more is %v", metric, len(g.Series), g.More)
		}
	}
}

func FuzzDecodeGraph(f *testing.F) {
	endless := []Point{{Value: float32(math.Inf(1))}, {}}
	for _, series := range [][]Series{{{"a", endless}, {"b", endless}}, {{"a", endless}, {"a", endless}}, {{"a", endless[:1]}}} {
		f.Add(Graph{Series: series}.Frame(1)[HeaderSize:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		_, data, _ := SplitGraph(body)
		g, _ := DecodeGraph(data, 2)
		named := map[string]bool{"": true}
		for _, s := range g.Series {
			if named[s.Name] || len(s.Points) != 2 || math.IsInf(float64(s.Points[0].Value), 0) {
				t.Errorf("it took %+v", g)
			}
			named[s.Name] = true
		}
	})
}
