# A Prometheus beside a collector: it asks the collector which lines to poll,
# polls each through an exporter, and writes the samples back.
scrape_configs:
  - job_name: lines
    scrape_interval: 2s
    http_sd_configs:
      - url: http://127.0.0.1:9480/targets
        refresh_interval: 20s
    metrics_path: /probe
    params: {module: [icmp]} # for the blackbox exporter, which is given each line's address
    relabel_configs:
      - source_labels: [__address__]
        target_label: __param_target
      - source_labels: [__address__]
        regex: '(?:([0-9.]+)|\[(.+)\]):[0-9]+' # A ping takes no port. Delete this rule for a module that does.
        replacement: $1$2
        target_label: __param_target
      - target_label: __address__
        replacement: 127.0.0.1:9115 # the exporter
    metric_relabel_configs:
      - source_labels: [__name__, phase]
        regex: probe_icmp_duration_seconds;setup # It is 0 if the exporter could not ping, which is no fault of the line.
        replacement: probe_icmp_setup_seconds
        target_label: __name__
      - source_labels: [__name__]
        regex: probe_(dns|icmp_duration|icmp_reply|ip)_.* # These describe the probe, and not the line.
        action: drop

remote_write:
  - url: http://127.0.0.1:9480/api/v1/write
    # By default, batches would wait 5s, which delays alerts, and be small, which costs CPU.
    queue_config: {batch_send_deadline: 1s, max_samples_per_send: 10000}
