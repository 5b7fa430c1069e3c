# OpenWrt's prometheus-node-exporter-lua. Its interfaces are in the profile if-mib, and its modems' signals in mobile.
version: 1
metrics:
  # Its label "detail" names the step that the modem is at.
  dsl_up: {measures: state, healthy: [1]}
  "{signal_to_noise_margin_db, signal_to_noise_ratio_db, noise_margin_db}": {measures: decibels, bad: low}
  "{line,signal}_attenuation_db": {measures: decibels, bad: high}
  "dsl_{,max_}datarate": {kind: gauge, bad: low}
  dsl_error_seconds_total: {measures: failures, kind: counter, labels: [err, loc]}
  dsl_errors_total: {measures: errors, kind: counter, labels: [err, loc]}
  # The latency is that of interleaving, which a retrain chooses, as it does the power.
  "dsl_{info,line_info,uptime_seconds,latency_seconds,aggregated_transmit_power_db,erb_total}": &ignored {ignore: true}

  # A radio that is a line's own link. It has no reading while nothing is associated.
  wifi_network_signal_dbm: {measures: decibels, bad: low, optional: true, no_reading: [-255]}
  wifi_station_signal_dbm: {measures: decibels, bad: low, optional: true}
  wifi_network_noise_dbm: {measures: decibels, bad: high, optional: true}
  "wifi_network_{quality,bitrate}": {kind: gauge, bad: low, optional: true}

  # Of mwan3's interfaces, these are seconds, rounds and settings.
  node_mwan3_interfaces_up: {measures: state, healthy: [1]}
  node_mwan3_interfaces_score: {kind: gauge, bad: low}
  "node_mwan3_interfaces_{age,online,offline,uptime,turn,enabled,running}": *ignored
