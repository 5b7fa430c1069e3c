# After an outage, one liar stopped every set during a storm

**Found by** the tester of the record. It was a regression of [the wait for a lone collector](record-backlog-mixed-links.md).

**How it showed.** One liar of 12 sent a few overdue reports to each follower in turn. No set came for 100 s or more, and after a longer outage some windows lost all their clear faults.

**Cause.** A late list waited 5 minutes for any one seat that was gaining. Only final lists free allowances, so a committee in a storm ran out of room, and the sets waited for it.

**Fix.** A list waits for a lone seat only while no committee has enough seats to alert that are nearly out of room. A minority of liars cannot bring that about.

**Test.** `TestALoneSeatThatKeepsGainingHoldsNoListInAStorm`. In the tester's script with 1 s windows, the longest wait for a set is 0.4 s, and after an outage of 70 s none of 85 windows loses a fault.

**Cost.** An honest minority on slow links is not waited for in such a storm either, as before that wait was added. It sends what the liar sends:
`TestKnownIssueALoneCollectorThatIsCatchingUpInAStormIsNotWaitedFor`. Freeing room without final lists would change the protocol, and was not tried.
