# Dead committees held every window for 2.8 s

**Found by** the third tester of the core, by reading.

**How it showed.** With most committees wholly dead, and so whole owners without a report, every window took 2.8 s for as long as that lasted.

**Cause.** An owner with no report never says that its rush is over, and the leader waited for half of all committees.

**Fix.** An owner that had no report by the last cutoff says so. The leader then waits for half of the other committees, and for over a tenth of all.

**Test.** `TestOwnersWhoseCommitteesAreAllDeadAreSoonNotWaitedFor`.

**Cost.** Collectors of such an owner that come back, and are slower than the rest, can miss one or two sets.
