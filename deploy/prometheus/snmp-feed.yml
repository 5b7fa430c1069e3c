# A Prometheus beside a collector: it asks the collector which nodes have its lines, walks each
# once through the SNMP exporter, and writes the samples back. A node's name must be its host name
# or address, and a line's name NODE/INTERFACE. Start the collector with --line-label node,ifName.
scrape_configs:
  - job_name: nodes
    scrape_interval: 10s
    http_sd_configs:
      - url: http://127.0.0.1:9480/targets?by=node
        refresh_interval: 20s
    metrics_path: /snmp
    params: {module: [quorvet]} # from snmp-exporter.yml
    relabel_configs:
      - source_labels: [__address__]
        target_label: __param_target
      - source_labels: [__address__]
        target_label: instance
      - target_label: __address__
        replacement: 127.0.0.1:9116 # the exporter
    metric_relabel_configs:
      - source_labels: [__name__]
        regex: snmp_.* # These describe the walk, and not a line.
        action: drop

remote_write:
  - url: http://127.0.0.1:9480/api/v1/write
    # By default, batches would wait 5s, which delays alerts, and be small, which costs CPU.
    queue_config: {batch_send_deadline: 1s, max_samples_per_send: 10000}
