package reason

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

var day = wire.GraphQuery{End: 30_000_000}

// measured returns a series that ends with some values. Each is its own healthy bounds.
func measured(name string, values ...float64) wire.Series {
	points := slices.Repeat([]wire.Point{wire.NoPoint()}, len(day.Spans())-len(values))
	for _, v := range values {
		points = append(points, wire.Point{Value: float32(v), Low: float32(v), High: float32(v)})
	}
	return wire.Series{Name: name, Points: points}
}

func sent(series ...wire.Series) []byte {
	_, graph, _ := wire.SplitGraph(wire.Graph{Series: series, More: len(series) > 1}.Frame(0)[wire.HeaderSize:])
	return graph
}

func TestALyingMinorityCannotBendAGraph(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		seats := 1 + random.IntN(21)
		liars, answers, heard := random.IntN((seats+1)/2), Graphs{}, 0
		wild := []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat32, -1e30, 0}[random.IntN(6)]
		lie := measured("rtt", wild)
		lies := [][]byte{sent(lie), sent(measured("made up", 1), lie), sent(lie, lie, lie), sent(lie)[:99], nil}
		var members []uint32
		var honest, whole []float64
		for seat := range uint32(seats) {
			value := float64(10 + random.IntN(10))
			if members = append(members, seat); int(seat) < liars {
				how := random.IntN(len(lies))
				if answers[seat] = lies[how]; how < 2 && !math.IsNaN(wild) {
					value = wild
				}
			} else if honest = append(honest, value); random.IntN(5) > 0 {
				answers[seat], heard = sent(measured("rtt", value)), heard+1
			}
			whole = append(whole, value)
		}
		slices.Sort(whole)
		g := Draw(day, [][]uint32{members}, answers)
		if _, err := json.Marshal(g); err != nil || g.More || 2*heard > seats && len(g.Series) == 0 {
			t.Fatalf("%d honest answers of %v give %+v: %v", heard, whole, g, err)
		}
		for _, s := range g.Series {
			got, least, most := s.Points[0].Value, slices.Min(honest), slices.Max(honest)
			switch {
			case s.Metric != "rtt" || len(s.Points) != 1:
				t.Fatalf("it invented %+v", s)
			case got.Min > whole[(seats-1)/2] || got.Max < whole[seats/2]:
				t.Fatalf("%v leaves out the median of %v", got, whole)
			case got.Min > most || got.Max < least, 2*heard > seats && (got.Min < least || got.Max > most):
				t.Fatalf("%d liars moved %v to %v", liars, honest, got)
			}
		}
	}
}

func TestAFormerCommitteeOnlyFillsGapsInThePast(t *testing.T) {
	t.Parallel()
	gap := math.NaN()
	var got []float64
	for _, p := range Draw(day, [][]uint32{{0}, {1}}, Graphs{0: sent(measured("m", gap, 1, gap, 1, gap)), 1: sent(measured("m", 2, 2, 2, 2, 2))}).Series[0].Points {
		got = append(got, p.Value.Min)
	}
	if !slices.Equal(got, []float64{2, 1, 2, 1}) {
		t.Errorf("the points are %v", got)
	}
}
