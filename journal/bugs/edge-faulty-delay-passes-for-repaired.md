# edge-faulty-delay-passes-for-repaired

**Found by** a tester, from a review of the `TestLimit` tests.

**How it showed.** A delay of 85 ms rose by 45 and alerted. Its committee was replaced by collectors that were 45 ms nearer to it. It read healthy, and its incident resolved.

**Cause.** A blamed delay that was at its anchor passed for repaired, though an anchor holds only where it was measured.

**Fix.** `locate` in `internal/collector/memory/place.go` already kept a line blind whose first level might be a repair on a longer path. It now does so for a shorter path too. The line is healthy once it falls by its fault's size, others see it well, or it is accepted.

Making every such line blind was not needed. No path is shorter by more than its length, so a fault that is larger than the line's delay cannot hide. Nor can one from a collector that has only lost its disk, or that saw the line well before the fault.

**Tests.** `TestAFaultyDelayThatMayHaveMovedToAShorterPathIsBlind` (seeded) and `TestADelayThatIsBackAtItsAnchorIsRepairedIfNoPathCouldHideItsFault`. They replace `TestLimitAFaultyDelayThatMovesToAShorterPathPassesForRepaired`, which demanded the wrong answer. Another reader reviewed that.

**Cost.** A rise that did not double a delay, and that is repaired just as most of its committee is replaced, leaves the line blind until it is accepted.

**Left.** If the old collectors die before the cluster has stored the fault's series and size, a shorter path still hides it.
