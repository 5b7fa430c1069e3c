package detect

import (
	"bytes"
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAFaultInBurstyCountsOfManyScalesIsClearAtOnce(t *testing.T) {
	const lines = 150
	b, states := newBench(t, lines, Config{}), make([]float64, lines)
	b.alertsOf(800, func(line, _ int) float64 { return burstyCount(b, &states[line]) * math.Pow(10, float64(line%5)) })
	var saved bytes.Buffer
	must.Do(b.Save(&saved))
	b.alerting(1, constant(1e4))

	b.Detector = New(Config{}, testWindow)
	must.Do(b.Load(saved.Bytes()))
	b.alerting(1, constant(1e4))
}
