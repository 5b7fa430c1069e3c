package apitest

import (
	"context"
	"math"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/reason"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Graph implements api.Cluster. Every line's light fell in its last two minutes, and nobody measured it ten hours ago.
// The first seat lies. The next two were down from 40 to 30 minutes ago, so that in a committee of five it then chooses one end of the range.
func (*Replica) Graph(_ context.Context, _ string, query wire.GraphQuery, committees [][]uint32) (client.Graph, error) {
	answers, none := reason.Graphs{}, float32(math.Inf(1))
	for _, members := range committees {
		for seat, collector := range members {
			drawing := wire.NewDrawing(query)
			for age := wire.Minute(wire.GraphMinutes); age > 0; age-- {
				if age/60 == 10 || age/10 == 3 && (seat == 1 || seat == 2) {
					continue
				}
				wave := float32(math.Round(4*math.Sin(float64(age)/150)+math.Sin(float64(age*age))) / 10)
				light := wire.Point{Value: float32(Reason.Expected) + wave, Low: -21.4, High: none}
				if seat == 0 {
					light.Value = 1e30
					drawing.Add("a_lie", query.End-age, light)
				} else if age <= 2 {
					light.Value = float32(Reason.Value)
				}
				drawing.Add(Reason.Metric, query.End-age, light)
				drawing.Add("rtt_ms", query.End-age, wire.Point{Value: 10 + float32(seat) - 5*wave, Low: -none, High: 25})
				drawing.Add(`ifOperStatus{ifAlias="a_name_that_is_far_too_long_for_the_screen_of_a_phone"}`, query.End-age, wire.Point{Value: 1, Low: 1, High: 1})
			}
			_, answers[collector], _ = wire.SplitGraph(drawing.Graph().Frame(0)[wire.HeaderSize:])
		}
	}
	return reason.Draw(query, committees, answers), nil
}
