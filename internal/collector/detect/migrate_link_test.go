package detect

import (
	"testing"
	"time"
)

// The window in which a link failed had some samples of each state, which moved its mean.
func TestALinkThatWasDownInVersion2HasWorked(t *testing.T) {
	for _, c := range []struct {
		metric      string
		level, down float64
		held        bool
		want        reach
	}{
		{"ifOperStatus", 1.02, 2, true, reached},
		{"link_up", 0.98, 0, true, reached},
		{"link_up", 0.98, 0, false, reached},
		{"ifOperStatus", 2, 2, false, untried},
	} {
		old := seriesV2{Age: 100, Held: c.held, LastValue: c.down}
		old.Tracks[high].Level, old.Tracks[low].Level = c.level, -c.level
		if got := old.migrate(New(Config{}, time.Second).newMetric(c.metric), Both).Reach; got != c.want {
			t.Errorf("%+v has the reach %d", c, got)
		}
	}
}

func TestPartialLossThatAlertedInVersion2IsNotHealthy(t *testing.T) {
	for _, last := range []float64{40, 0} {
		b := newBench(t, 1, Config{})
		b.metric = "percent_packet_loss"
		m, old := b.newMetric(b.metric), seriesV2{LastTime: timeOf(-10).UnixNano(), Until: timeOf(5).UnixNano(), LastValue: last, Latest: 40, Interval: 1e10, Age: 100, Held: true}
		m.series.add(old.migrate(m, High))
		b.install(m)
		if healthy := b.healthyOf(100, polled(func(_, second int) float64 { return max(last, 40*float64(second/10%2)) })); healthy > 0 {
			t.Errorf("with a last value of %g, %d of 100 windows are healthy", last, healthy)
		}
		b.alertsOf(60, polled(constant(0)))
		b.sighted(20, polled(constant(0)))
	}
}

func TestAResultCodeThatAlertedForBeingZeroIsHealthyAfterAnUpgrade(t *testing.T) {
	b := newBench(t, 1, Config{})
	b.metric = "net_response_result_code"
	m := b.newMetric(b.metric)
	m.series.add(series{Reader: reader{LastTime: timeOf(-1).UnixNano(), Interval: 1e9}, Baseline: baseline{Level: 0.3, Age: 100}, Departed: true, HeldSince: 1})
	m.takeRole()
	b.install(m)
	b.sighted(30, constant(0))
}

// install registers a metric whose one series is line 0's.
func (b *bench) install(m *metric) {
	m.bindings = make([]binding, 1)
	b.register(m)
	b.reindex()
}
