package relayed

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/must"
)

type countingHost struct{ samples int }

func (h *countingHost) Take(samples []feed.Sample, _ bool, _ *feed.Receipt) {
	h.samples += len(samples)
}
func (*countingHost) OnChange(*feed.Series) bool         { return false }
func (*countingHost) ForgetStates([]string)              {}
func (*countingHost) RestoreStates([]string, []Recalled) {}
func (*countingHost) Now() time.Time                     { return time.Now() }

// BenchmarkIntake reads one poll of 3,500 lines.
func BenchmarkIntake(b *testing.B) {
	const series = 3 * 3500
	var first, next Chunk
	lines, host := map[string]bool{}, new(countingHost)
	for i := range series {
		line := fmt.Sprint("line-", i%3500)
		lines[line] = true
		e := Entry{Series: uint64(i), At: 1e18, Value: float64(-1900 + i%17)}
		next.Add(&e)
		e.Definition = &Definition{Subject: &feed.Subject{Line: line}, Name: &feed.Name{Metric: fmt.Sprint("metric", i/3500)}}
		first.Add(&e)
	}
	in, place := newIntake(host), make([]byte, 8)
	in.lines = lines
	must.Do(in.take(append(place, first.Bytes...)))
	body := append(place, next.Bytes...)
	for b.Loop() {
		must.Do(in.take(body))
	}
	if host.samples != (b.N+1)*series {
		b.Errorf("%d samples came", host.samples)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*series), "ns/sample")
}

func TestALineWithTooManySeriesCostsNoOther(t *testing.T) {
	host := new(countingHost)
	in := newIntake(host)
	in.room = 100 * definitionBytes
	for _, sessions := range []int{1000, 10} { // The relay has dropped most by the second connection.
		in.begin(map[string]bool{"busy": true, "calm": true}, map[string]lack{}, false)
		var held Chunk
		for i := range sessions {
			held.Add(&Entry{Series: uint64(1 + i), Definition: &Definition{Subject: &feed.Subject{Line: "busy"}, Name: &feed.Name{Metric: fmt.Sprint(i)}}})
		}
		held.Add(&Entry{Series: 5000, Definition: &Definition{Subject: &feed.Subject{Line: "calm"}, Name: &feed.Name{Metric: "link"}}})
		must.Do(in.frame(t.Context(), KindHeld, held.Bytes))
		must.Do(in.frame(t.Context(), KindHeldEnd, nil))
		if (in.lacking["busy"] == crowded) != (sessions > 100) || in.lacking["calm"] != 0 || in.series[5000] == nil || len(in.series) > min(sessions+1, 200) {
			t.Errorf("of %d sessions it has %d series, and lacks %v", sessions, len(in.series), in.lacking)
		}
	}
}
