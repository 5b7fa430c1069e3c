# A leader was deposed for a large copy

- **Found by** [the run at the large size](../large-size-on-machines.md), as elections with nothing failing after storms and outages.
- **Cause.** A copy that Go cannot interrupt held one thread, and the garbage collector the other, so no heartbeat left.
- **Fix.** [Spare threads, and patience during heavy work](../pauses-and-elections.md).
- **Tests.** `TestAFollowerWaitsAsLongAsItsLeaderAsks` and `TestAPatientLeaderOutlastsItsFollowersPause`. The threads have none.
- **Cost.** During that work a frozen leader is replaced up to 0.26 s later at 2 million lines, and 1.25 s at 20 million.
