# Collectors a few milliseconds apart agreed on nothing

Found by the tester of the moves, and fixed in two steps.

**How it showed.** Three collectors were 10, 12 and 14 ms from their lines, and lost their disks. Two lines that had been faulty, and were well again, stayed blind for good.
One had had a fault of 100 ms in its delay. The other's link had bounced twice, too briefly for a hand-over.

**Cause.** A level was agreed only to within its noise. With real probes no delay is, so no reserve or hand-over was complete.

**Fix.** Members say which of their levels are delays. A hand-over is complete if the fault in one is 32 times their difference. Its noise grows to cover them, as before.

**Test.** `TestLinesAreWellAfterLostDisksThoughTheirCollectorsAreAFewMillisecondsApart` and `TestADelayOnWhichMembersDifferIsCompleteOnlyIfItsFaultDwarfsThat`.

**What failed on the way.** At first any delay was agreed if a majority lay within a quarter of it, also in a reserve. That mended the second line too.
But the tester of that fix showed that such noise hides faults: at 32, 40 and 48 ms, one of 10 ms read healthy after a move, and so did a relapse of 60 ms. That is worse than a blind line, so it was undone.
Drift still excuses at most a doubling of a delay.

**The second step.** Collectors that differed on a delay still had no reserve of it. After lost disks, a fault that began unseen was learnt. A line whose fault was small, or not yet handed over, stayed blind.
Now the reserve keeps each member's own level, if a majority agree on all else about the metric. A member gets back only its own, so a liar misleads nobody else, and the noise stays the true one.
A hand-over whose noise has grown to cover the members is narrowed by that level too. The collectors did not change.

The tests are `TestCollectorsThatDifferOnADelayGetTheirOwnLevelsBack` and those in `handover/apart_test.go`.

**Cost.** It takes command level 6. A reserve grows by a baseline and a number for each member, for each such metric. It is stored again whenever one member's level has moved.
Collectors that come back on empty disks, under their old names but from further away, can alert on their delays, as they would with their old disks.

**What is left.** A successor has no level of its own, and nor has a member whose path is far noisier than most, or any whose committee has changed since the last renewal.
A line with a small fault in such a delay then stays blind after its repair: `TestKnownIssueALineStaysBlindAfterLostDisksIfItsCollectorsDifferOnADelay`.
