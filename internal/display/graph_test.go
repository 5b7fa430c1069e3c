package display

import (
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
)

func TestAGraphIsDrawnToTheScaleOfWhatIsSure(t *testing.T) {
	at := func(minute int) time.Time { return time.Date(2027, 1, 5, 12, minute, 0, 0, time.UTC) }
	series := client.GraphSeries{Metric: "=rx\x1b"}
	for minute, value := range []client.Range{{Min: -19, Max: -19}, {Min: -19, Max: 1e30}, {}, {Min: -19, Max: -19}, {Min: -31, Max: -30.8}} {
		if value.Min != 0 {
			series.Points = append(series.Points, client.GraphPoint{Start: at(minute), Seconds: 60, Collectors: 2, Value: value, HealthyFrom: &client.Range{Min: -21, Max: -21}})
		}
	}
	g := client.Graph{Line: "L7", From: at(0), To: at(5), Series: []client.GraphSeries{series}, Spells: []client.Spell{
		{State: "alert", Start: at(4), End: at(6)}, {State: "blind", Start: at(2), End: at(3)},
	}}
	for format, want := range map[Format]string{
		Text: `"=rx\x1b": -31 to -30.8 at 12:04, faulty under -21` + "\n█? █▁  -30.8 to -19\n\n..~.!  ! alerting, ~ blind\n",
		CSV:  "\n'=rx\x1b,2027-01-05T12:04:00Z,60,2,alert,-31,-30.8,-21,-21,,\n",
	} {
		var got strings.Builder
		if err := Graph(&got, format, g); err != nil || !strings.HasSuffix(got.String(), want) {
			t.Errorf("got %q, %v; want it to end in %q", got.String(), err, want)
		}
	}
}
