# A backlog that was slow to upload was cut off

**Found by** the tester of the core.

**How it showed.** Each collector had 417 kbit/s, its share of the aggregators' links at full size. After an outage of 140 s in a storm, over 20 windows lost all their clear faults. Some had closed after the outage, and said that they were complete.

**Cause.** The wait ended 10 s after there was room, although the reports were still coming, in order. New ones were behind the old on the same links.

**Fix.** An aggregator notes the collectors that are *gaining*: their reports come past the cutoff, each less late than the one before. A window waits for those while they are most of a committee.
Liars are too few for that. The wait cannot be endless, since a backlog on which they gain must end.

**Tests.** `TestAStormsBacklogThatIsSlowToUploadLosesNoFault`. `TestACommitteeThatNeverCatchesUpIsNotWaitedForForGood` guards the other side.

**On the way.** The first version also counted the burst of old reports that a new holder asks for after a failover. Late lists then waited 5 s more, and `TestEveryActKeepsThePromises` failed in three runs of five.
A run must now last over 2 s (`TestOnlyASlowRunOfOverdueReportsIsGaining`).
To wait for any collector whose late reports keep coming would let one slow committee defer every window for good. To wait for any one that gains would let a liar double the length of a backlog.

**What is left.** A collector that is over 5 s slower than most of its committee misses the rest of the backlog, as any late report does.

**Cost.** If a seat that was gaining lacks a report, its window waits up to 5 s after most of the committee has caught up.
