# edge-seldom-polled-fault-reads-healthy

**Found by** a tester, from a review of the `TestLimit` tests.

**How it showed.** A poller visited two targets in runs of 70 polls. The second lost 14 dB. The line alerted in that target's runs, and read healthy in the first's.

**Cause.** Targets get series of their own only if one comes back within 128 polls. Slower ones share a series, and take it over from each other. So the good target's samples passed for the repair. The report had blamed `continues`, which was never reached.

**Fix.** `internal/collector/detect/series_targets.go`. A series remembers the last four sets of labels under which it was well. If it is alerting under one, and another comes back looking well, that gets its own series. The fault stays with the target that has it, and the line is blind until that is seen well or accepted.

To make the line blind after any change of labels would have cost too much. A modem's steps and a replaced device change labels at most repairs.

**Test.** The seeded `TestALineIsNotHealthyUntilItsSeldomPolledTargetIsSeenWell`. It replaces `TestLimitAFaultyTargetThatIsSeldomPolledLooksLikeAnUplinkThatIsOutOfUse`, which demanded the wrong answer. Another reader reviewed that, and had it demand an alert in each of the faulty target's runs.

**Cost.** A line that leaves a faulty uplink for one that it has used before is blind until the first is seen well, or it is accepted. A series whose labels change takes a few hundred bytes more.

**Left.** The line still reads healthy in a good target's first run, and in all of them if the faulty one was never well or is a counter. The labels are not saved, so after a restart it knows only the last two.
