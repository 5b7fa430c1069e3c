# A majority that came and went decided nothing

**Found by** a second tester of the fixes.

**How it showed.** With one collector dead, spells of 8 s between outages committed no set. A clear fault came 5 minutes late, and none was lost.

**Cause.** [A backlog waits a whole cutoff](k3-lull-ends-backlog.md) for every report, and each outage started that wait again. So did a late list's.

**Fix.** Each aggregator notes the spells in which the cluster took reports, and heartbeats carry them, so they outlast leaders and restarts. They count towards the cutoff.
Three limits keep that from losing reports:

- A spell of under 3 s counts for nothing, since collectors may not have come back in it.
- After each outage they have 3 s, and 3 s more whenever the merged reports have grown by an eighth of all. A set with no view at all still waits the whole cutoff.
- For a late list, earlier spells count half. A clear fault whose reports miss the set then has more time.

**Tests.** `TestAMajorityThatComesAndGoesDecidesWhileACollectorIsDead`, `TestTheWaitOfABacklogAddsUpOverOutages` and `TestABacklogThatHasWaitedStillLetsCollectorsComeBack`.
On real processes, with five spells of 8 s, the last set was 79 s old before the fix and 19 s after it, whether voters were cut off, killed or paused. No set lacked its fault.

**What failed on the way.** The plain sum, with or without a fixed 3 s, blinded a quarter of the lines when half of the fleet came back over 8 s.

**Cost.** A collector that is slower than every spell, and than the 3 s, is taken for dead. Spells of under 3 s, or ones between restarts of every aggregator, still decide only windows that have all their reports.
