package detect

import (
	"bytes"
	"testing"
)

func TestALightThatWasLearntAtZeroIsStillLitUnderTheSameTerms(t *testing.T) {
	t.Parallel()
	b := newBench(t, 10, Config{})
	b.metric = "rx_power_dbm"
	poll := func(windows int, light float64) (p float64) {
		for range windows {
			link, _ := b.Metric("link_up")
			b.Observe(0, link, timeOf(10*b.window), 1)
			p = b.next(polled(with(constant(light), constant(-20))))[0]
		}
		return p
	}
	poll(100, 0)
	id, _ := b.Metric(b.metric)
	m := b.metrics[id]
	m.at(0).Baseline.Noise, m.bindings[0].Rare = 0, nil // as 0.5.0 saved it
	var saved bytes.Buffer
	if err := b.Save(&saved); err != nil {
		t.Fatal(err)
	}
	if err := b.Load(saved.Bytes()); err != nil {
		t.Fatal(err)
	}
	if p := poll(5, -8); !(p <= alertAt) {
		t.Errorf("p = %g after a fall of 8 dB", p)
	}
}
