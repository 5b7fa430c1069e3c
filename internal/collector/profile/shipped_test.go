package profile

import (
	"regexp"
	"strings"
	"testing"
)

func TestPollersSpellingsFindTheirProfile(t *testing.T) {
	t.Parallel()
	for want, names := range map[string][]string{
		"profile if-mib: measures: state, healthy: [1]": {
			"ifOperStatus", "snmp_ifOperStatus", "ifOperStatus_info", "IF-MIB::ifOperStatus.12", "if_oper_status", "net.if.status[ifOperStatus.12]",
			"net.if.status[eth0]", "ifOperStatus_dsl0", "node_network_up",
		},
		"profile if-mib: measures: errors, kind: counter, bad: high":                        {"ifInErrors", "interface_ifOutErrors", "ifInErrors_total", "dot3HCStatsFCSErrors"},
		"profile if-mib: measures: errors, kind: auto, bad: high":                           {"net.if.in.errors[ifInErrors.3]"},
		"profile if-mib: measures: traffic, kind: auto, bad: both":                          {"net.if.in[ifHCInOctets.3]"},
		"profile dsl: measures: decibels, kind: gauge, bad: low, scale: 0.1, tolerance: 25": {"adslAturCurrSnrMgn", "dsl_xdsl2LineBandStatusSnrMargin"},
		"profile dsl: measures: decibels, kind: gauge, bad: low, scale: 1, tolerance: 2.5":  {"adslAturCurrSnrMgn_db"},
		"profile dsl: kind: gauge, bad: low":                                                {"xdsl2ChStatusActDataRate", "adslAtucChanCurrTxRate_bps"},
		"profile dsl: measures: errors, kind: counter, bad: high, restarts: 15m0s":          {"xdsl2PMChCurr15MCodingViolations"},
		"profile dsl: ignore: true":                                                         {"adslAtucPerfPrev1DayESs", "xdsl2PMLCurr15MTimeElapsed", "adslAtucChanPrevTxRate"},
		"profile docsis: measures: state, healthy: [12]":                                    {"docsIf3CmStatusValue", "cm_docsIfCmStatusValue"},
		"profile openconfig: measures: state, healthy: [1], on_change: true":                {"interfaces_interface_state_oper_status", "/interfaces/interface/state/oper-status"},
		"profile ping: measures: loss, scale: 1":                                            {"ping_loss_ratio", "ping_loss_percent", "ping.loss.ratio"},
		"profile ping: measures: loss, scale: 0.01":                                         {"ping_loss_ratio_percent", "ping_percent_packet_loss", "icmppingloss[192.0.2.1,5]"},
		"profile ping: measures: delay, kind: gauge, bad: high, scale: 1":                   {"ping_rtt_mean_seconds", "icmppingsec", "probe_duration_seconds"},
		"profile ping: measures: delay, kind: gauge, bad: high, scale: 0.001":               {"ping_rtt_avg_milliseconds", "ping.rtt.avg", "ping_average_response_ms"},
		"profile openconfig: ignore: true":                                                  {"ifcounters_out_discards", "sub1_in_unknown_protos"},
		"profile ping: ignore: true":                                                        {"ping_percentile99_ms", "ping_ttl"},
		"profile exporters: ignore: true": {
			"snmp_scrape_duration_seconds", "snmp_scrape_walk_duration_seconds", "scrape_samples_scraped", "node_scrape_collector_success",
			"go_goroutines", "process_cpu_seconds_total", "internal_gather_gather_time_ns", "modem_exporter_build_info",
		},
	} {
		for _, name := range names {
			if m := (Config{}).Of(name, 0); m.Origin()+": "+m.String() != want {
				t.Errorf("%s is %s: %s, want %s", name, m.Origin(), m, want)
			}
		}
	}
}

func TestNamesThatOnlyResembleADeclaredOneAreGuessed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"adsl_snr_margin", "adsl_line_attenuation", "gold_errors", "dsl_process_errors", "ifInErrors_rate", "line:ifInErrors:rate5m",
		"ifOperStatus_changes", "probe_success_total", "adslAturCurrSnrMgn_smoothed",
	} {
		if m := (Config{}).Of(name, 0); m.Declared() || m.Ignore {
			t.Errorf("%s is %s: %s", name, m.Origin(), m)
		}
	}
}

func TestTheConfigOverridesAProfileKeyByKey(t *testing.T) {
	t.Parallel()
	c, err := Parse([]byte(`
metrics:
  adslAturCurrSnrMgn: {tolerance: 30}
  ifOperStatus: {healthy: [1, 5]}
  "*Octets": {ignore: true}
  ifMtu: {}
  onu_state: {healthy: [5]}
others: {ignore: true}`))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"adslAturCurrSnrMgn": "bad: low, scale: 0.1, tolerance: 30", "ifOperStatus": "healthy: [1, 5]", "ifHCInOctets": "ignore: true",
		"ifMtu": "kind: auto", "onu_state": "measures: state, healthy: [5]", "ifInErrors": "ignore: true",
	} {
		if got := c.Of(name, 0).String(); !strings.Contains(got, want) {
			t.Errorf("%s is %s, want %s", name, got, want)
		}
	}
}

func TestOnlyWhatAProberMeasuresDependsOnWhereItStands(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]float64{"probe_duration_seconds": 0.05, "rtt_ms": 50, "latency": 20, "adslAturCurrSnrMgn": 0, "crc_errors": 0} {
		if m := (Config{}).Of(name, 0); m.Allowance(20) != want || m.Local() != (want > 0) {
			t.Errorf("%s has the allowance %g, and local is %t", name, m.Allowance(20), m.Local())
		}
	}
}

func TestAnEntryForADeclaredNameCoversItsSpellings(t *testing.T) {
	t.Parallel()
	c, err := Parse([]byte(`metrics: {"adsl{Atuc,Atur}CurrSnrMgn": {limit: 30}, "snr{way=up,x=1}": {bad: high}, ifOperStatus: {healthy: 5}}`))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"adslAtucCurrSnrMgn": "limit: 30", "snmp_adslAturCurrSnrMgn": "bad: low, scale: 0.1, tolerance: 25, limit: 30",
		"snr{way=up,x=1}": "bad: high", "if_ifOperStatus": "healthy: [5]",
	} {
		if got := c.Of(name, 0).String(); !strings.Contains(got, want) {
			t.Errorf("%s is %s, want %s", name, got, want)
		}
	}
}

// The names are as the MIBs, the YANG models and the exporters' sources have them.
func TestRealNamesMeanTheSameInAnySpelling(t *testing.T) {
	t.Parallel()
	hump := regexp.MustCompile(`([a-z0-9])([A-Z])`)
	for want, names := range map[string]string{
		"ignore: true": `docsIfDownChannelFrequency docsIf31CmDsOfdmChanPlcFreq docsIf31CmDsOfdmChanChannelId docsIf3RccStatusValidityCode
			docsIf31CmDsOfdmProfileStatsCorrectedCodewords docsIfCmtsCmStatusValueLastUpdate adsl2LInvSelfTestResult xdsl2ChStatusActDelay
			dot3InPauseFrames ifTestStatus ifOutDiscards_rate ifOutDiscards_per_second ping_rtt_std_deviation_seconds ping_rtt_std_deviation_ms
			node_network_iface_id node_network_mtu_bytes node_network_carrier_up_changes_total state_input_power_min_time statistics_out_discarded_packets`,
		"measures: errors": `docsIf31CmDsOfdmProfileStatsUncorrectableCodewords docsIf31CmtsCmUsOfdmaProfileUnreliableCodewords rxErrorPackets
			interface_statistics_in_error_packets in_fcs_error_packets etherStatsUndersizePkts rx_packets_errored crc_err_pkts_total`,
		"measures: failures":                    "in_discarded_packets portRxDropPkts timeout_drop_pkts expired_drop_pkts node_network_carrier_changes_total docsIf31CmStatusOfdmaUsT3Timeouts",
		"measures: traffic":                     "unerroredPackets in_unicast_packets transferred_bytes",
		"healthy: [4, 5]":                       "docsIf31CmStatusOfdmaUsRangingStatus docsIf31CmtsCmUsOfdmaChannelRangingStatus",
		"bad: low, scale: 0.01, tolerance: 250": "docsIf31CmtsCmUsOfdmaChannelMeanRxMer",
		"bad: both, scale: 0.1, tolerance: 25":  "docsIf31CmtsCmUsOfdmaChannelRxPower",
		"kind: gauge, bad: low":                 "node_network_speed_bytes transceiver_input_power_latest_value",
	} {
		for name := range strings.FieldsSeq(names) {
			snake := hump.ReplaceAllString(name, "${1}_$2")
			for _, spelt := range []string{name, "snmp_" + name, strings.ToLower(snake), strings.ToUpper(snake), strings.ReplaceAll(snake, "_", "-")} {
				if got := (Config{}).Of(spelt, 0).String(); !strings.Contains(got, want) {
					t.Errorf("%s is %s, want %s", spelt, got, want)
				}
			}
		}
	}
}

func TestAShareOrARateOfBadPacketsIsNoCounter(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]bool{
		"packets_lost_percent": false, "lost_packets_ratio": false, "dropped_packets_per_second": false, "rx_error_packets_rate": false, "lostPacketsPercent": false,
		"error_packets_pps": false, "dropped_bytes_bps": false, "packets_lost_fraction": false, "packets_lost_avg": false,
		"rx_error_packets": true, "dropped_packets_total": true,
	} {
		if got := (Config{}).Of(name, 0).LikelyCounter; got != want {
			t.Errorf("%s is likely a counter: %v", name, got)
		}
	}
}

func TestWhatComesWithEveryDownloadIsNoFailure(t *testing.T) {
	t.Parallel()
	for name := range strings.FieldsSeq(`jnxCosQstatTailDropPkts cbQosREDRandomDropBytes etherStatsOversizePkts rx_oversize_packets tcp_retransmitted_bytes
		qos_interfaces_interface_output_queues_queue_state_dropped_pkts queue_state_dropped_octets junos_interface_queues_tail_drop_packets_count
		junos_interface_queues_drop_packets_count jnxCosQstatTotalRedDropPkts jnxCosQstatTotalDropPkts jnxCosQstatRateLimitDropPkts
		hwXQoSQueueStatisticsQueueDropBytes firewall_dropped_bytes out_dropped_pkts portTxDropPkts Stats_DiscardPacketsSent packets_error_free`) {
		if m := (Config{}).Of(name, 0); !m.Ignore && m.Measures != Traffic {
			t.Errorf("%s is %s", name, m)
		}
	}
}
