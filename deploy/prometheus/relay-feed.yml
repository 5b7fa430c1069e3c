# A Prometheus beside a relay: it asks the relay for its nodes, walks each once through the SNMP exporter, and writes the
# samples back. A node's name must be its host name or address. Lines are named NODE/PORT/ONU, NODE/MAC or NODE/INTERFACE.
#
# The modules are those of snmp-access.yml. For other devices put gpon_zte, docsis or dsl in place of gpon_huawei.
# For several kinds, copy both jobs, and begin the relabel_configs of each with {source_labels: [node], regex: 'olt-.*', action: keep}.
scrape_configs:
  - job_name: states
    scrape_interval: 10s
    scrape_timeout: 10s
    params: {module: [gpon_huawei_states]}
    <<: &walk
      http_sd_configs:
        - url: http://127.0.0.1:9480/targets?by=node
          refresh_interval: 20s
      metrics_path: /snmp
      relabel_configs:
        - {source_labels: [__address__], target_label: __param_target}
        - {source_labels: [__address__], target_label: instance}
        - {target_label: __address__, replacement: '127.0.0.1:9116'} # the exporter
      metric_relabel_configs:
        - {source_labels: [__name__], regex: 'snmp_.*', action: drop} # These describe the walk, and not a line.
        - {source_labels: [ifName, ifIndex], regex: ';(.+)', target_label: ifName, replacement: if$1} # An unnamed interface goes by its number. Bare, that could be another's name.
        - {source_labels: [node, ifName], regex: '(.+);(.+)', target_label: line, replacement: $1/$2}
        - {source_labels: [line, onu], regex: '(.+);(.+)', target_label: line, replacement: $1/$2}
        - {source_labels: [modem, mac], regex: '.+;', action: drop} # It left during the walk.
        - {source_labels: [node, mac], regex: '(.+);(.+)', target_label: line, replacement: $1/$2}
        - {regex: 'node|ifName|ifIndex|onu|mac|modem', action: labeldrop} # A new card can change an ifIndex.

  - job_name: levels
    scrape_interval: 5m
    scrape_timeout: 4m
    params: {module: [gpon_huawei_levels]}
    <<: *walk

remote_write:
  - url: http://127.0.0.1:9480/api/v1/write
    # By default, batches would wait 5s, which delays alerts, and be small, which costs CPU.
    queue_config: {batch_send_deadline: 1s, max_samples_per_send: 10000}
