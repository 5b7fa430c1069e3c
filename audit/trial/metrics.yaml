# The config of the cases named "configured". The others run with none.
version: 1
metrics:
  snr_margin_db: {kind: gauge, bad: low}
  rtt_ms: {kind: gauge, bad: high}
  loss_percent: {kind: gauge, bad: high}
  oper_up: {kind: gauge, bad: low}
  probe_success: {kind: gauge, bad: low}
  "*_errors_total": {kind: counter, bad: high}
