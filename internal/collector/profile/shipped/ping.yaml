# Probers. A loss that is declared as a ratio is read as a percentage once any line gives more than 1.
version: 1
metrics:
  # Prometheus's blackbox exporter, and the collector's own probes.
  probe_success: {measures: success}
  probe_duration_seconds: {measures: delay, scale: 1}
  probe_icmp_duration_seconds: {measures: delay, scale: 1, only: {phase: rtt}, no_reading: [0]}
  "probe_{dns_*, ip_*, icmp_reply_*, http_*, grpc_*, ssl_*, tls_*, websocket_*, failed_due_*, expect_info, timeout_seconds}": &ignored {ignore: true}

  # ping_exporter, whose older releases call the ratio a percentage. OpenTelemetry's ICMP check has the same name, for 0 to 100.
  "ping_loss_{ratio,percent}": {measures: loss, scale: 1}
  "ping_rtt_{mean,best,worst,avg,min,max}": &delay {measures: delay, scale: 0.001}
  # Its ping_up has a version, and says only that the exporter runs.
  ping_up: {measures: success, only: {version: ""}}
  ping_rtt: {<<: *delay, only: {type: mean}}
  "ping_rtt_{std_deviation,stddev}": *ignored

  # Telegraf's inputs ping and net_response.
  "ping_percent_{packet,reply}_loss": &percent {measures: loss, scale: 0.01}
  "ping_{average,minimum,maximum}_response_ms": *delay
  ping_result_code: {measures: poll_error}
  "ping_{ttl,packets_transmitted,packets_received,reply_received,standard_deviation_ms,percentile*}": *ignored
  net_response_result_code: {measures: result}
  net_response_response_time: {measures: delay, scale: 1}

  # Zabbix's simple checks. The time is 0 if nothing answered.
  icmpping: {measures: success}
  icmppingloss: *percent
  icmppingsec: {measures: delay, scale: 1, no_reading: [0]}

  # smokeping_prober counts answers, and adds up their delays. A line that loses pings gives fewer answers a second. Its "host" is the target.
  smokeping_response_duration_seconds_count: {kind: counter, bad: low, tolerance: 15%, span: 1m, distance: 0, labels: [host]}
  smokeping_response_duration_seconds_sum: {measures: delay, kind: counter, bad: high, tolerance: 100%, span: 1m, distance: 200%, labels: [host]}
  # With its count of pings, the collector works out each poll's loss and mean delay.
  smokeping_requests_total: {kind: counter, labels: [host]}
  smokeping_loss_ratio: {measures: loss, scale: 1, labels: [host]}
  smokeping_rtt_seconds: {measures: delay, scale: 1, labels: [host]}
  "smokeping_{response_duration_seconds_bucket,response_ttl,response_duplicates_total,send_errors_total,receive_errors_total,prober_*}": *ignored
