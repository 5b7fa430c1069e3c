# A new leader stopped waiting for collectors that were returning

**Found by** a tester of the core's fixes.

**How it showed.** After a partition of 40 s, six of 24 reporters came back over 24 s. If the leader was killed at 18 s, the oldest 5 to 8 of 40 windows lost a clear fault.

**Cause.** Only the leader knew that [the wait](slow-return-loses-backlog.md) had begun. The next one applied the test for beginning it, and by then under an eighth had been missing halfway.

**Fix.** A missed set that is still undecided a second after its cutoff is taken to be in that wait. It ends by the same share of recent reports. Late lists are unchanged.

**Test.** `TestANewLeaderGoesOnWaitingForABacklogsLastCollector`. With a new leader after 18 s, all five of its windows lost their fault before. The tester's script has the alert in all 40 sets, in each of three runs.

**On the way.** A margin of 5 s left a gap: a leader that was elected after 15 s still lost them. One that is elected within the remaining second must find the eighth missing.

**Cost.** If an election or a second outage takes a set past its cutoff, a tenth that lie can draw its wait out to 100 s. They needed slow or dead collectors for that before.
