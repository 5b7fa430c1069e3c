package profile

import (
	"strings"
	"testing"
)

func TestRealExportersNamesAreDeclared(t *testing.T) {
	t.Parallel()
	for want, names := range map[string]string{
		"measures: decibels, kind: gauge, bad: low, scale: 0.1, tolerance: 25": `Device.DSL.Line.1.DownstreamNoiseMargin device_fast_line_2_upstream_noise_margin
			InternetGatewayDevice.WANDevice.1.WANDSLInterfaceConfig.UpstreamNoiseMargin`,
		"bad: low, scale: 0.001, tolerance: 2000": `Device.Optical.Interface.1.OpticalSignalLevel tr181_Optical_Interface_OpticalSignalLevel
			mtxrOpticalRxPower zxAnPonRxOpticalPower`,
		"scale: 0.002, tolerance: 1000, overload: 60": "zxAnGponRmAniRxOptLevel",
		"measures: decibels, kind: gauge, bad: low, scale: 1": `lte_rsrp mktxp_lte_nr_rsrq Device.Cellular.Interface.1.RSRP mtxrLTEModemSignalSINR
			modemmanager_signal_lte_snr dsl_signal_to_noise_margin_db mktxp_interface_sfp_rx_power transceiver_exporter_laser_rx_power_dbm`,
		"tolerance: 4": "lte_rsrp scc_rsrp mtxrLTEModemSignalRSRP",
		"measures: decibels, kind: gauge, bad: high": "dsl_line_attenuation_db Device.DSL.Line.1.UpstreamAttenuation",
		"measures: power":                    "transceiver_exporter_laser_rx_power_milliwatts sfp_rx_power_mw tx_power_watts",
		"measures: corrections, kind: gauge": "pre_fec_ber optical_channel_state_pre_fec_ber_instant",
		"measures: errors, kind: gauge":      "post_fec_ber onu_upstream_ber",
		"measures: errors, kind: counter":    "Device.DSL.Channel.1.Stats.Total.XTURCRCErrors dsl_errors_total mktxp_interface_rx_error_total",
		"restarts: 15m":                      "Device.DSL.Line.1.Stats.QuarterHour.ErroredSecs",
		"measures: traffic, kind: counter":   "Acct-Input-Octets radius_acctoutputoctets mktxp_interface_rx_byte_total",
		"kind: gauge, bad: low":              "mktxp_interface_rate dsl_max_datarate Actual-Data-Rate-Downstream Device.DSL.Channel.1.DownstreamCurrRate",
		"kind: gauge, bad: high":             "starlink_dish_fraction_obstruction_ratio",
		"measures: state, healthy: [1]":      "dsl_up mktxp_interface_status",
		"measures: state, healthy: [0]":      "mktxp_interface_sfp_rx_loss mtxrOpticalTxFault",
		"measures: code":                     "link_state_id",
		"ignore: true": `lte_phy_cellid lte_cell_id mtxrLTEModemCellId physCellID modem_pci_value lte_earfcn lte_band starlink_dish_pop_rack_id wan_vlan
			modem_status_serial latency_probe_id firmware_version Acct-Session-Id Acct-Input-Gigawords dsl_latency_seconds Device.DSL.Line.1.DownstreamPower
			transceiver_exporter_laser_rx_power_low_alarm_threshold_milliwatts`,
	} {
		for name := range strings.FieldsSeq(names) {
			if m := (Config{}).Of(name, 0); m.Profile == "" || !strings.Contains(m.String(), want) {
				t.Errorf("%s is %s: %s, want %s", name, m.Origin(), m, want)
			}
		}
	}
}

func TestNamesThatOnlyResembleThoseAreStillGuessed(t *testing.T) {
	t.Parallel()
	for name := range strings.FieldsSeq(`config_valid power_grid errors_by_vlan rx_errors_vlan_100 dropped_wrong_version snr_channel_id_3 id_errors
		modem_downstream_power psu_input_power_watts rsrp_changes number link_up_vlan loss_ratio_vlan oper_status_serial rtt_ms_vlan signal_dbm_ssid`) {
		if m := (Config{}).Of(name, 0); m.Declared() || m.Ignore {
			t.Errorf("%s is %s: %s", name, m.Origin(), m)
		}
	}
}
