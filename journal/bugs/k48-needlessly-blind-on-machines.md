# Lines were needlessly blind (K48)

**Found by** the project's own audit on machines, and then by a tester's load with real collectors.

**How it showed.** On machines, six of 834 windows had a needlessly blind line, and a few lines stayed blind after a power cut. Those runs logged too little to say why.
Two runs of the tester's load, of 300 s each, had 33 such windows of a committee. Six dead links did not alert in their first window.

**Cause.** Two, both in a collector that still has a line in doubt:

- It counted as a witness of a fault only if the cluster's news came within nine windows. After an outage the news is later. It then gave no verdict until the line had recovered.
- It withheld an unsure line's first clear fault, which might be a repair. A line with no baselines has no such repair.

An undecided committee on machines also fits [a view of JSON reports](k49-json-view-stands-for-all.md), [a split committee](k37-needlessly-blind.md) and [a deaf leader](core-deaf-leader-drops-weak-faults.md), which are fixed.

**Fix.** A collector is a witness if its own clear fault is newer than the cluster's last news. A line with no baselines reports a clear fault at once.

**Tests.** `TestLateNewsOfAFaultThatWasSeenToBeginBlindsNoLine`, `TestAnUnsureLineWithNoBaselinesAlertsAtOnce`.
The same two runs and two more then missed no clear fault in 1,259 windows. Two had needlessly blind lines, both just after several aggregators had failed. Those were not traced. Three causes that fit were found later: [owners that lose only the leader](owners-that-lose-only-the-leader.md), [a third owner that has just restarted](restarted-third-owner-blinds-a-committee.md), and [pings that were put off](answers-put-off-pings.md).
In 10 simulated hours on new seeds, the audit found no blind line without an excuse. The audit on machines was not run again.

A link that is down from a collector's start is blind until it has been up once. That is meant, and was what those runs showed at their start.

**The ICMP lines that stayed blind after a power cut** did not show again. Five collectors pinged 120 lines ten times a second, as separate processes, and were all killed five times.
Each time 40 lines were dead or lost 30%, of which 24 were repaired just before the cut and 6 during it. Twice, two collectors were also frozen afterwards.
No line was blind for over 9 windows of 1 s, and no fault read healthy. That fits the recheck of a repaired line, which at the audit's one probe a second takes up to 80 s, and may have outlasted its record.

**Cost.** None.
