package detect

import (
	"fmt"
	"testing"
)

func TestALabelAfterANameChangesNothing(t *testing.T) {
	d := New(Config{}, testWindow)
	meaning := func(name string) string {
		m := d.newMetric(name)
		return fmt.Sprint(m.role, m.quantity, m.config.Kind, m.config.Bad, m.counterName, m.tolerance(0.001), d.Ignores(name))
	}
	for _, name := range []string{
		"snmp_ifOperStatus", "node_network_up", "probe_success", "ping_up", "probe_duration_seconds", "ping_percent_packet_loss", "loss_ratio",
		"ifInErrors", "ifInDiscards", "crc_errors_total", "fec_corrected_total", "rx_power_dbm", "snr_margin_db", "rtt_ms", "ifLastChange",
	} {
		for _, label := range []string{"_dsl0", "_up", "_GigabitEthernet0/1", "_wan_downstream"} {
			if got, want := meaning(name+label), meaning(name); got != want {
				t.Errorf("%s means %s, and %s means %s", name+label, got, name, want)
			}
		}
	}
	for _, name := range []string{"link_status_changes", "link_up_seconds", "probe_success_total", "link_state_errors", "loss_of_signal", "link_status_snr", "link_status_attenuation"} {
		if m := d.newMetric(name); m.role != noRole {
			t.Errorf("%s has the role %d", name, m.role)
		}
	}
}

func TestALinkWithALabelAlertsWhenItIsDown(t *testing.T) {
	b := newBench(t, 20, Config{})
	b.metric = "snmp_ifOperStatus_dsl0"
	b.quiet(30, polled(constant(1)))
	b.alerting(30, polled(with(constant(2), constant(1))))
}

func TestTheTimeOfAnEventIsNotTestedUnlessTheConfigAsks(t *testing.T) {
	d := New(Config{Metrics: map[string]MetricConfig{"modem_*": {}}}, testWindow)
	for name, ignored := range map[string]bool{
		"ifLastChange": true, "snmp_ifCounterDiscontinuityTime": true, "node_boot_time_seconds": true, "last_sync_timestamp_seconds": true,
		"modem_last_change": false, "response_time_seconds": false, "seconds_since_last_change": false, "sysUpTime": false,
	} {
		if _, tested := d.Metric(name); tested == ignored {
			t.Errorf("%s: tested is %t", name, tested)
		}
	}
}

func TestAnUnknownWordAfterANameIsNoLabel(t *testing.T) {
	for _, name := range []string{"packet_loss_sent", "packet_loss_window", "ping_loss_sent_eth0", "link_status_quality", "probe_success_5m", "link_up_lanes"} {
		b := newBench(t, 20, Config{})
		b.metric = name
		b.alertsOf(WarmUp+1, constant(20))
		b.sighted(30, constant(20))
	}
	d := New(Config{}, testWindow)
	for name, want := range map[string]role{
		"packetLossRate": lossRatio, "packet_loss_avg": lossPercent, "packet_loss_percent_max_eth0": lossPercent, "packet_loss_ratio_up": lossRatio, "packet_loss_upstream": lossPercent,
	} {
		if got := d.newMetric(name).role; got != want {
			t.Errorf("%s has the role %d, want %d", name, got, want)
		}
	}
}
