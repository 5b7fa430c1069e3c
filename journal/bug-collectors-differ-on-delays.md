# Collectors a few milliseconds apart agreed on nothing

Found by the tester of the moves.

**How it showed.** Three collectors were 10, 12 and 14 ms from their lines, and lost their disks. Two lines that had been faulty, and were well again, stayed blind for good.
In a test, a delay that rose by 100 ms during the loss was learnt as normal.

**Cause.** A level was agreed only to within its noise. With real probes no delay is, so no reserve or hand-over was complete.

**Fix.** Members say which of their levels are delays. One is agreed if a majority lie within a quarter of it, or of its fault. Its noise grows to cover them, as before.
That spread was also taken for drift, which then excused any rise. Drift now excuses at most a doubling of a delay.

**Test.** `TestLinesAreWellAfterLostDisksThoughTheirCollectorsAreAFewMillisecondsApart`, and `TestADelayIsRepairedAfterAMoveFromCollectorsAtManyDistances` for the other side.

**Option that was dropped.** Any spread could be passed on. But if few honest members answer, liars could then make a baseline deaf to any fault.

**Cost.** In that case liars can now move a delay's baseline by a quarter.

**What is left.** Collectors that differ by more have no reserve of the delay. A line whose fault was not handed over then stays blind after lost disks, as one does after an evacuation.
