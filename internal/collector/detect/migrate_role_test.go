package detect

import "testing"

// The release gave no role to a name with a label, and tested it as any other metric.
func TestADeadLineKeepsAlertingWhenItsMetricGainsARole(t *testing.T) {
	for name, ofLabels := range map[string]int{"probe_success_v6": 0, "link_up_eth0": 0, "probe_success_icmp": len("_icmp")} {
		b, dead := newBench(t, 20, Config{}), with(constant(0), constant(1))
		b.quiet(60, constant(1))
		b.within(5, dead)
		b.metrics[0].name = name
		b.metric = name
		b.reloadAs(3)
		b.NoteLabels(name, ofLabels)
		b.alerting(50, dead)
		b.sighted(50, constant(1))
		if b.Accept(0) {
			t.Errorf("%s is still taken for faulty", name)
		}
	}
}

func TestAnHeirLearnsFromOthersThatAWordIsALabel(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "link_up_fibre"
	b.InheritWorked(0, b.metric)
	b.NoteLabels(b.metric, len("_fibre"))
	b.alerting(5, with(constant(0), constant(1)))
}

// Telegraf puts a Prometheus gauge in a field of that name.
func TestAProbeThatTelegrafRelaysIsStillAProbe(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "probe_success_gauge"
	b.quiet(30, constant(1))
	b.within(30, with(b.losing(0.15), constant(1)))
}

func TestADeadLineOfVersion5KeepsAlertingWhenItsMetricGainsARole(t *testing.T) {
	b, dead := newBench(t, 20, Config{}), with(constant(0), constant(1))
	b.quiet(60, constant(1))
	b.within(5, dead)
	b.metrics[0].name = "probe_success_gauge"
	b.metric = "probe_success_gauge"
	b.reloadAs(5)
	b.alerting(50, dead)
	b.sighted(50, constant(1))
}
