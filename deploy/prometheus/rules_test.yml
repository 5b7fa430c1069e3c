# promtool test rules rules_test.yml
rule_files: [rules.yml]
tests:
  - name: all is well, though an eighth of the modems are off
    interval: 1m
    input_series:
      - {series: 'up{instance="a",job="quorvet-aggregator"}', values: '1x40'}
      - {series: 'quorvet_serving{instance="a",job="quorvet-aggregator"}', values: '1x40'}
      - {series: 'quorvet_undecided_seconds{instance="a",job="quorvet-aggregator"}', values: '1x40'}
      - {series: 'quorvet_windows_total{instance="a",job="quorvet-aggregator",status="deferred"}', values: '3x40'}
      - {series: 'quorvet_publish_seconds_bucket{instance="a",job="quorvet-aggregator",le="5"}', values: '0+6x40'}
      - {series: 'quorvet_publish_seconds_bucket{instance="a",job="quorvet-aggregator",le="10"}', values: '0+6x40'}
      - {series: 'quorvet_publish_seconds_bucket{instance="a",job="quorvet-aggregator",le="+Inf"}', values: '0+6x40'}
      - {series: 'quorvet_lines{instance="a",job="quorvet-aggregator"}', values: '1000x40'}
      - {series: 'quorvet_blind_lines{instance="a",job="quorvet-aggregator"}', values: '1000x3 120+1x37'}
      - {series: 'quorvet_degraded_lines{instance="a",job="quorvet-aggregator"}', values: '1000x3 125+1x37'}
      - {series: 'quorvet_term{instance="a",job="quorvet-aggregator"}', values: '4x40'}
      - {series: 'quorvet_change_stuck{instance="a",job="quorvet-aggregator"}', values: '0x40'}
      - {series: 'quorvet_pages_failing{instance="a",job="quorvet-aggregator"}', values: '0x40'}
      - {series: 'quorvet_untracked_windows{instance="a",job="quorvet-aggregator"}', values: '0x40'}
      - {series: 'quorvet_alertmanagers_unreachable{instance="a",job="quorvet-aggregator"}', values: '0x40'}
      - {series: 'quorvet_capture_probability{instance="a",job="quorvet-aggregator"}', values: '0.001x40'}
      - {series: 'quorvet_disk_damaged{instance="a",job="quorvet-aggregator"}', values: '0x40'}
      - {series: 'quorvet_disk_filling{instance="a",job="quorvet-aggregator"}', values: '0x40'}
      - {series: 'quorvet_clock_offset_seconds{instance="a",job="quorvet-aggregator"}', values: '0.01x40'}
      - {series: 'quorvet_certificate_expiry_timestamp_seconds{instance="a",job="quorvet-aggregator"}', values: '7e5x40'}
      - {series: 'quorvet_collector_aggregator_links{instance="c",job="quorvet-collector"}', values: '3x40'}
      - {series: 'quorvet_collector_lines{instance="c",job="quorvet-collector"}', values: '100x40'}
      - {series: 'quorvet_collector_no_data_lines{instance="c",job="quorvet-collector"}', values: '1x40'}
      - {series: 'quorvet_collector_samples_total{instance="c",job="quorvet-collector",outcome="taken"}', values: '0+100x40'}
      - {series: 'quorvet_collector_samples_total{instance="c",job="quorvet-collector",outcome="delayed"}', values: '0+50x40'}
      - {series: 'quorvet_collector_samples_total{instance="c",job="quorvet-collector",outcome="standby"}', values: '0+100x40'}
      - {series: 'quorvet_collector_save_failing{instance="c",job="quorvet-collector"}', values: '0x30 1x5 0x5'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []
  - name: all is wrong
    interval: 1m
    input_series:
      - {series: 'up{instance="a",job="quorvet-aggregator"}', values: '1x40'}
      - {series: 'quorvet_serving{instance="a",job="quorvet-aggregator"}', values: '1x40'}
      - {series: 'quorvet_undecided_seconds{instance="a",job="quorvet-aggregator"}', values: '60x40'}
      - {series: 'quorvet_windows_total{instance="a",job="quorvet-aggregator",status="deferred"}', values: '0+1x40'}
      - {series: 'quorvet_publish_seconds_bucket{instance="a",job="quorvet-aggregator",le="5"}', values: '0+3x40'}
      - {series: 'quorvet_publish_seconds_bucket{instance="a",job="quorvet-aggregator",le="10"}', values: '0+6x40'}
      - {series: 'quorvet_publish_seconds_bucket{instance="a",job="quorvet-aggregator",le="+Inf"}', values: '0+6x40'}
      - {series: 'quorvet_lines{instance="a",job="quorvet-aggregator"}', values: '1000x40'}
      - {series: 'quorvet_blind_lines{instance="a",job="quorvet-aggregator"}', values: '20x10 130x30'}
      - {series: 'quorvet_degraded_lines{instance="a",job="quorvet-aggregator"}', values: '190x40'}
      - {series: 'quorvet_term{instance="a",job="quorvet-aggregator"}', values: '0+1x40'}
      - {series: 'quorvet_change_stuck{instance="a",job="quorvet-aggregator"}', values: '1x40'}
      - {series: 'quorvet_pages_failing{instance="a",job="quorvet-aggregator"}', values: '1x40'}
      - {series: 'quorvet_untracked_windows{instance="a",job="quorvet-aggregator"}', values: '0+6x40'}
      - {series: 'quorvet_alertmanagers_unreachable{instance="a",job="quorvet-aggregator"}', values: '1x40'}
      - {series: 'quorvet_capture_probability{instance="a",job="quorvet-aggregator"}', values: '0.03x40'}
      - {series: 'quorvet_disk_damaged{instance="a",job="quorvet-aggregator"}', values: '0x5 1 0x34'}
      - {series: 'quorvet_disk_filling{instance="a",job="quorvet-aggregator"}', values: '2x40'}
      - {series: 'quorvet_clock_offset_seconds{instance="a",job="quorvet-aggregator"}', values: '-5x40'}
      - {series: 'quorvet_certificate_expiry_timestamp_seconds{instance="a",job="quorvet-aggregator"}', values: '6e5x40'}
      - {series: 'quorvet_collector_aggregator_links{instance="c",job="quorvet-collector"}', values: '0x40'}
      - {series: 'quorvet_collector_lines{instance="c",job="quorvet-collector"}', values: '100x40'}
      - {series: 'quorvet_collector_no_data_lines{instance="c",job="quorvet-collector"}', values: '90x40'}
      - {series: 'quorvet_collector_samples_total{instance="c",job="quorvet-collector",outcome="taken"}', values: '0+100x40'}
      - {series: 'quorvet_collector_samples_total{instance="c",job="quorvet-collector",outcome="late"}', values: '0+50x40'}
      - {series: 'quorvet_collector_save_failures_total{instance="c",job="quorvet-collector"}', values: '0x9 1x14 2x15'}
      - {series: 'quorvet_collector_save_failing{instance="c",job="quorvet-collector"}', values: '0x9 1x30'}
      - {series: 'quorvet_collector_kafka_lag_seconds{instance="c",job="quorvet-collector"}', values: '90x40'}
      - {series: 'quorvet_collector_relay_behind_lines{instance="c",job="quorvet-collector"}', values: '90x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="QuorvetNotDeciding"}', value: 1}
          - {labels: '{alertname="QuorvetNotPaging"}', value: 1}
          - {labels: '{alertname="QuorvetIncidentsBehind"}', value: 1}
          - {labels: '{alertname="QuorvetAlertmanagerUnreachable"}', value: 1}
          - {labels: '{alertname="QuorvetWindowsDeferred"}', value: 1}
          - {labels: '{alertname="QuorvetSlowWindows"}', value: 1}
          - {labels: '{alertname="QuorvetLinesBlind"}', value: 1}
          - {labels: '{alertname="QuorvetLinesDegraded"}', value: 1}
          - {labels: '{alertname="QuorvetLeaderUnstable"}', value: 1}
          - {labels: '{alertname="QuorvetChangeStuck"}', value: 1}
          - {labels: '{alertname="QuorvetCaptureLikely"}', value: 1}
          - {labels: '{alertname="QuorvetDiskDamaged"}', value: 1}
          - {labels: '{alertname="QuorvetDiskLow"}', value: 1}
          - {labels: '{alertname="QuorvetDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="QuorvetClockWrong"}', value: 1}
          - {labels: '{alertname="QuorvetCertificateExpiring"}', value: 1}
          - {labels: '{alertname="QuorvetCollectorCutOff"}', value: 1}
          - {labels: '{alertname="QuorvetCollectorStarved"}', value: 1}
          - {labels: '{alertname="QuorvetCollectorLosingSamples"}', value: 1}
          - {labels: '{alertname="QuorvetCollectorBehind"}', value: 1}
          - {labels: '{alertname="QuorvetRelayBehind"}', value: 1}
          - {labels: '{alertname="QuorvetCollectorCannotSave"}', value: 1}
  - name: nothing serves
    interval: 1m
    input_series:
      - {series: 'up{instance="a",job="quorvet-aggregator"}', values: '0x40'}
      - {series: 'quorvet_serving{instance="b",job="quorvet-aggregator"}', values: '0x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="QuorvetNotDeciding"}', value: 1}
          - {labels: '{alertname="QuorvetAggregatorDown"}', value: 1}
          - {labels: '{alertname="QuorvetAggregatorRecovering"}', value: 1}
  - name: only a collector is scraped
    interval: 1m
    input_series:
      - {series: 'up{instance="c",job="quorvet-collector"}', values: '1x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []
  - name: all certificates end in three days and half an hour
    interval: 1m
    input_series:
      - {series: 'quorvet_certificate_expiry_timestamp_seconds{instance="a",job="quorvet-aggregator"}', values: '261000x40'}
      - {series: 'quorvet_certificate_expiry_timestamp_seconds{instance="b",job="quorvet-aggregator"}', values: '261000x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="QuorvetCertificateNearlyExpired"}', value: 1}
  - name: most lines have always been blind
    interval: 1m
    input_series:
      - {series: 'quorvet_lines{instance="a",job="quorvet-aggregator"}', values: '1000x40'}
      - {series: 'quorvet_blind_lines{instance="a",job="quorvet-aggregator"}', values: '600x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="QuorvetLinesBlind"}', value: 1}
  - name: disks are repaired between scrapes, and at a start
    interval: 1m
    input_series:
      - {series: 'quorvet_disk_rebuilds_total{instance="a",job="quorvet-aggregator"}', values: '0x10 1x90'}
      - {series: 'quorvet_disk_rebuilds_total{instance="b",job="quorvet-aggregator"}', values: '1x100'}
      - {series: 'process_start_time_seconds{instance="b",job="quorvet-aggregator"}', values: '0x100'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="QuorvetDiskDamaged"}', value: 2}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []
