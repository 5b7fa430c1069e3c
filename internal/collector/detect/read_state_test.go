package detect

import (
	"testing"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// One detector forgets its words before each. The metrics change their meanings meanwhile, by a healthy word or by a config.
func TestAWordThatIsRememberedHasTheCodeThatItWouldBeGiven(t *testing.T) {
	metrics := []string{"onu_state", "modem_status", "ifOperStatus", "last_down_cause", "dsl_snr"}
	words := []string{"up", "down", "down(2)", "up(1)", "2", "los", "dying-gasp", "ranging", "Ranging", "error 17", "o5", "unknown", "syncing"}
	configs := []Config{
		{},
		{Metrics: map[string]MetricConfig{"onu_state": {Measures: profile.State, Healthy: []float64{3}}, "modem_status": {Ignore: true}}},
		{Metrics: map[string]MetricConfig{"modem_status": {Measures: profile.State, Healthy: []float64{7}}, "dsl_snr": {Measures: profile.Code}}},
	}
	b, forgetful := newBench(t, 1, Config{}), newBench(t, 1, Config{})
	states := 0
	for step := range 5000 {
		metric, word := metrics[b.random.IntN(len(metrics))], words[b.random.IntN(len(words))]
		if change := b.random.IntN(100 * len(configs)); change < len(configs) {
			b.Reconfigure(configs[change])
			forgetful.Reconfigure(configs[change])
		}
		for _, m := range forgetful.metrics {
			m.vocabulary = vocabulary{}
		}
		b.Metric(metric)
		forgetful.Metric(metric)
		got, isState := b.CodeOf(metric, word)
		want, wantState := forgetful.CodeOf(metric, word)
		if got != want || isState != wantState {
			t.Fatalf("step %d: %q of %s is %v (%v), and not %v (%v)", step, word, metric, got, isState, want, wantState)
		}
		states += int(oneIf(isState))
	}
	if states == 0 {
		t.Error("no word was a state")
	}
}
