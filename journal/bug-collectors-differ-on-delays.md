# Collectors a few milliseconds apart agreed on nothing

Found by the tester of the moves. Half of it is fixed.

**How it showed.** Three collectors were 10, 12 and 14 ms from their lines, and lost their disks. Two lines that had been faulty, and were well again, stayed blind for good.
One had had a fault of 100 ms in its delay. The other's link had bounced twice, too briefly for a hand-over.

**Cause.** A level was agreed only to within its noise. With real probes no delay is, so no reserve or hand-over was complete.

**Fix.** Members say which of their levels are delays. A hand-over is complete if the fault in one is 32 times their difference. Its noise grows to cover them, as before.

**Test.** `TestLinesAreWellAfterLostDisksThoughTheirCollectorsAreAFewMillisecondsApart` and `TestADelayOnWhichMembersDifferIsCompleteOnlyIfItsFaultDwarfsThat`.

**What failed on the way.** At first any delay was agreed if a majority lay within a quarter of it, also in a reserve. That mended the second line too.
But the tester of that fix showed that such noise hides faults: at 32, 40 and 48 ms, one of 10 ms read healthy after a move, and so did a relapse of 60 ms. That is worse than a blind line, so it was undone.
Drift still excuses at most a doubling of a delay.

**What is left.** Collectors that differ on a delay have no reserve of it. A line whose fault was not handed over stays blind after lost disks: `TestKnownIssueALineStaysBlindAfterLostDisksIfItsCollectorsDifferOnADelay`.
A fix would keep each member's own level, or move the baseline by each heir's offset and keep its true noise. Neither was built.
