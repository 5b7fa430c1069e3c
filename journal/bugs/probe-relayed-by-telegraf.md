# A probe that Telegraf relayed was tested as a level

Suspected by the tester of the series, and reproduced by a developer.

**How it showed.** Telegraf's Prometheus input puts a gauge in a field named `gauge`. With 15% loss, `probe_success_gauge` was no clear fault after 300 probes.

**Cause.** The last word was taken for part of the name, so the metric was no probe.

**Fix.** It counts as a label. Saved baselines of any format take the role at a load.

**Test.** `TestAProbeThatTelegrafRelaysIsStillAProbe`, `TestADeadLineOfVersion5KeepsAlertingWhenItsMetricGainsARole`.

**Cost.** None. The field `counter` is left alone, since `ping_success_counter` may count answers.
