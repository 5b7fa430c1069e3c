# What pollers and exporters say of themselves. A slow or failing poller is no fault of the line.
version: 1
metrics:
  "{scrape_*, exporter_build_*, exporter_last_*, exporter_config_*, build_info, target_info, otel_scope_info}": &ignored {ignore: true}
  "{collector,collect,collection,walk,poll,gather}_{duration_seconds,duration_ms,time_ns}": *ignored
  "{collector_success, scrapes_total, config_last_reload*}": *ignored
  "^{,prometheus_}{go,process,promhttp}_*": *ignored
  "^{otelcol,vm_promscrape,vmagent,blackbox_exporter,blackbox_module}_*": *ignored
  # snmp_exporter
  "^snmp_{exporter_*, packet_duration_*, packet_retries_*, packets_total, request_*, unexpected_pdu_*}": *ignored
  # Telegraf's input "internal"
  "^internal_{agent, gather, memstats, write, parser, process, serializer}_*": *ignored
  # gnmic
  "^gnmic_{subscribe, cluster, target, prometheus, output}_*": *ignored
  # Zabbix's items about its own server and agents
  "{zabbix_host_snmp_available, zabbix_host_agent_available}": *ignored
