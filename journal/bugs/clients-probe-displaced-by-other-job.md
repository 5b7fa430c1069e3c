# A dead probe was displaced by the line's other probe, and read as an unused port

Found by the tester of the clients.

**How it showed.** Two blackbox jobs pinged two addresses of each line. Of 30 lines whose first address died, 5 read as healthy for good.
With 20% loss in one job, 5 of 14 did. So did a fault that parted two like series during a restart, which was a known issue, or within 24 polls after one, as the same tester found.

**Cause.** A series with another label was a standby for as long as it read alike. A failed probe comes a timeout late, so the standby took its place and its history. The dead one came back as a new series that had never worked.

**Fix.** Under any label but a poller's, series that run side by side are each tested, whatever their values. That starts after three polls if they began together, and after 24 if one may be the other's successor.
A series that was displaced in that time gets its baseline back, and a probe has worked if any of its own values did.

**Test.** `TestAProbeThatFailsLateIsNotDisplacedByAnotherJob`, `TestPartialLossInASecondJobAlerts`, `TestAFaultThatPartsTwoLikeSeriesDuringARestartAlerts`.

**On the way.** The label may be a poller's after all. If one poller then stopped during a fault, the line would be blind after its repair. So a twin that is alerting too answers for it: `TestAReplicaUnderAnUnknownLabelMayStopDuringAFault`.

**Cost.** Two pollers under an unknown label take twice the memory and time, and either one's failures alert. If that label's values differ from collector to collector, their baselines are not handed over.
