# A config that ignores a metric deleted its anchors

Found by the tester of real collectors, and admitted in 0.5.0's manual.

**How it showed.** A fault that was ignored, and whose line then changed collectors, read healthy once the config was undone. So did a counter's fault that began under it. With a config for each region, a rotation never took its first step.

**Cause.** Collectors dropped the anchors of ignored metrics from their checks and their offers, so the cluster dropped them too. A collector on its way to another region ignored every sample of its coming lines, and so was never ready.

**Fix.** A config deletes no anchor and no check. An ignored metric is treated as one that has stopped: it is not waited for, and its anchor is passed on for a day. After a change of config, a collector asks about every line, and holds each series that comes back against its anchor.
A coming line whose anchors are all ignored needs no warm-up. Giving such a collector both regions' configs was rejected, since they can disagree on one metric.

**Test.** `TestUndoingAConfigBringsBackEveryFaultThatItIgnored` (4 of 6 seeds failed), `TestAnIgnoredFaultThatMovesAlertsAgain`, `TestRegionalConfigsStallNoChangeAcrossRegions`.

**Cost.** A change of config has every collector fetch its anchors once. A step no longer waits for a missing poller of a collector that changes regions in this way; the next step does.

**Later.** A tester of this fix showed [three older cases](undone-config-missed-faults.md) on real programs.
