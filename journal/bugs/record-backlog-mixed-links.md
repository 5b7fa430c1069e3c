# A committee with fast and slow links lost its backlog

**Found by** the tester of the record.

**How it showed.** Of five collectors, one was dead and two had 100 kbit/s. After an outage of 60 s, about 40 windows lost every clear fault. Some had closed after the outage, and their lists said that they were complete.

**Cause.** A window waited only while [enough seats to alert were gaining](slow-backlog-is-cut-off.md). The two fast ones had caught up, and no longer counted.

**Fix.** For 5 minutes after an outage, a late list waits for any gaining seat that could end a doubt. A set does not, since a liar could then hold up everyone's alerts.
The limit is needed because liars can take turns at gaining. It is shorter than a storm at full size takes to fill an allowance, after which sets would wait for the list.

**Tests.** `TestALateListWaitsForALoneCollectorThatIsCatchingUp`. `TestALiarThatKeepsGainingHoldsOnlyALateListAndNotForGood` guards the other side. The tester's script lost none of 49,607 clear faults.

**What is left.** Such a committee's lines can be undecided in the set, so its weak faults are missed. A minority that needs over 5 minutes to catch up misses the rest.

**Cost.** If a line hangs on a liar's report, the liar can keep that list and the later ones from being final for those 5 minutes. Late alerts are committed meanwhile.
