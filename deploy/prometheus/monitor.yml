# Watches Quorvet itself. The rules rely on these job names.
rule_files: [rules.yml]

scrape_configs:
  - job_name: quorvet-aggregator
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/quorvet-ca.pem
    static_configs:
      - targets: [agg0.example.net:7400, agg1.example.net:7400, agg2.example.net:7400]

  # A collector listens on loopback, so scrape it from its own machine.
  - job_name: quorvet-collector
    scrape_interval: 1m
    static_configs:
      - targets: [127.0.0.1:9480]
