# Alerts on Quorvet's own health. Faults on lines come from Quorvet itself.
# The rules assume one cluster for each Prometheus.
groups:
  - name: quorvet-cluster
    rules:
      - alert: QuorvetNotDeciding
        expr: min(quorvet_undecided_seconds and quorvet_serving == 1) > 15 or absent(quorvet_serving == 1) and on () count(up{job="quorvet-aggregator"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No windows are being decided, so no line can alert.
          description: Run quorvet status. A majority of the voters must be up and in touch.
      - alert: QuorvetNotPaging
        expr: max(quorvet_pages_failing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Incidents reach no Alertmanager, so faults page nobody.
          description: quorvet status says what each aggregator's attempts meet.
      - alert: QuorvetIncidentsBehind
        expr: min(quorvet_untracked_windows and quorvet_serving == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Windows are decided, but new faults open no incident.
          description: See the leader's log.
      - alert: QuorvetWindowsDeferred
        expr: sum(increase(quorvet_windows_total{status="deferred"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Windows have passed their 15 s deadline in the last 10 minutes.
      - alert: QuorvetSlowWindows
        expr: histogram_quantile(0.9, sum by (le) (rate(quorvet_publish_seconds_bucket[10m]))) > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A tenth of the windows take over 5 s to publish.
          description: Reports are arriving late, or an aggregator is overloaded.
      - alert: QuorvetLinesBlind
        # Some modems are always off, so this compares with the day's lowest share.
        expr: >
          max(quorvet_blind_lines / quorvet_lines) > 0.5
          or max(quorvet_blind_lines / quorvet_lines) > 0.1 + min_over_time(max(quorvet_blind_lines / quorvet_lines)[1d:5m])
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value | humanizePercentage }} of the lines have too few verdicts to alert.'
      - alert: QuorvetLinesDegraded
        expr: max((quorvet_degraded_lines - quorvet_blind_lines) / quorvet_lines) > 0.05
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value | humanizePercentage }} of the lines can still alert, but lack a third or more of their verdicts.'
      - alert: QuorvetLeaderUnstable
        expr: max(changes(quorvet_term[15m])) > 8
        labels: {severity: warning}
        annotations:
          summary: The aggregators keep electing new leaders.
      - alert: QuorvetChangeStuck
        expr: max(quorvet_change_stuck) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A change waits for collectors that are not ready.
          description: quorvet changes names them.
      - alert: QuorvetCaptureLikely
        # Raise this limit if you chose a --per-line that is above it.
        expr: max(quorvet_capture_probability) > 0.002
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The chance that liars hold a committee is {{ $value | humanizePercentage }}.'
          description: Fill the vacant seats, or see quorvet plan for a safe committee size.

  - name: quorvet-aggregator
    rules:
      - alert: QuorvetAggregatorDown
        expr: up{job="quorvet-aggregator"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer.'
      - alert: QuorvetAggregatorRecovering
        expr: quorvet_serving == 0 or (quorvet_takes_reports == 0 unless quorvet_serving)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is still recovering.'
          description: quorvet status says which aggregators it is waiting for.
      - alert: QuorvetAlertmanagerUnreachable
        expr: quorvet_alertmanagers_unreachable > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} cannot send to an Alertmanager.'
          description: quorvet status says which, and why.
      - alert: QuorvetDiskDamaged
        # A repair can be over between two scrapes, or before a process's first.
        expr: >
          max_over_time(quorvet_disk_damaged[1h]) > 0 or increase(quorvet_disk_rebuilds_total[1h]) > 0
          or quorvet_disk_rebuilds_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} found a corrupt block. Check its disk.'
      - alert: QuorvetDiskLow
        expr: quorvet_disk_filling > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is running out of disk space.'
          description: quorvet status says how soon.
      - alert: QuorvetDiskNearlyFull
        expr: quorvet_disk_filling > 1
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within days.
          description: Enlarge it, or shorten the retention.
      - alert: QuorvetClockWrong
        expr: abs(quorvet_clock_offset_seconds) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the cluster's."
      - alert: QuorvetCertificateExpiring
        expr: (quorvet_certificate_expiry_timestamp_seconds or quorvet_collector_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: 'The certificate of {{ $labels.instance }} expires within 7 days.'
      - alert: QuorvetCertificateNearlyExpired
        # The certificates from one init end together, and the cluster then stops. Collectors' have no page: there would be thousands.
        expr: min(quorvet_certificate_expiry_timestamp_seconds) - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: An aggregator's certificate expires within 3 days.
          description: quorvet status says which. Run quorvet admin renew.

  - name: quorvet-collector
    rules:
      - alert: QuorvetCollectorCutOff
        expr: up{job="quorvet-collector"} == 0 or quorvet_collector_aggregator_links == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is down, or reaches no aggregator.'
      - alert: QuorvetCollectorStarved
        expr: quorvet_collector_no_data_lines / quorvet_collector_lines > 0.5
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has no verdict on most of its lines. Check its feed.'
      - alert: QuorvetCollectorLosingSamples
        expr: >
          sum without (outcome) (rate(quorvet_collector_samples_total{outcome!~"taken|delayed|standby|ignored"}[10m]))
          / sum without (outcome) (rate(quorvet_collector_samples_total[10m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} cannot use some of its samples. Its log says why.'
      - alert: QuorvetCollectorBehind
        expr: quorvet_collector_kafka_lag_seconds > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has blind lines, whose samples from Kafka are up to {{ $value | humanizeDuration }} behind.'
      - alert: QuorvetRelayBehind
        expr: quorvet_collector_relay_behind_lines > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has {{ $value }} blind lines, whose relay does not answer or is behind.'
      - alert: QuorvetCollectorCannotSave
        expr: quorvet_collector_save_failing == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} cannot save its baselines.'
