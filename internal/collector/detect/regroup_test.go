package detect

import (
	"reflect"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// A collector adopts its lines between two windows, and then still asks why each alerted in the first.
func TestTheLastVerdictsFollowTheirLines(t *testing.T) {
	t.Parallel()
	for _, lines := range [][]string{
		{"line-3", "line-2", "line-1", "line-0"},
		{"new", "line-0", "line-1", "line-2", "line-3"},
		{"line-1", "line-2", "line-3"},
		{"line-1", "line-2", "line-3", "new"},
		{"line-0", "line-1", "line-2", "new"},
	} {
		b := newBench(t, 4, Config{})
		b.metric = "oper_status"
		b.quiet(5, constant(1))
		b.healthyOf(3, func(line, _ int) float64 { return float64(1 + line/3) })
		fault := b.Why(3)
		if len(fault) != 1 || !fault[0].Alerting {
			t.Fatalf("the link is down, and the causes are %v", fault)
		}
		b.SetLines(lines)
		for position, name := range slices.Backward(lines) {
			if got := b.Why(position); (name == "line-3") != reflect.DeepEqual(got, fault) || name != "line-3" && got != nil {
				t.Errorf("among %v, the causes of %s are %v", lines, name, got)
			}
		}
	}
}

func TestAMetricThatIsNowIgnoredIsNoCauseOfTheLastVerdict(t *testing.T) {
	t.Parallel()
	b := newBench(t, 1, Config{})
	b.metric = "oper_status"
	b.quiet(5, constant(1))
	b.healthyOf(3, constant(2))
	b.Reconfigure(Config{Metrics: map[string]profile.Metric{"oper_status": {Ignore: true}}})
	if got := b.Why(0); got != nil {
		t.Errorf("the causes are %v", got)
	}
}
