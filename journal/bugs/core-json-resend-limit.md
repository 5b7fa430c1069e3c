# JSON reporters met their limits too soon

**Found by** the third tester of the core: the first on real processes, the second by reading.

**How it showed.** Twelve repeats a window of a 7 KB report got 429, where the manual allows 64, and new reports then came late.
A reporter that sent a storm's backlog newest first could never send its oldest windows.

**Cause.** A repeat was charged by its size even if it was small. And room is made only as the oldest windows become final, which went without the reports that were kept out.

**Fix.** A small repeat costs one small request, and a large one a large request. The processor's budget still bounds the parsing.
The oldest open windows get in until a collector holds twice its allowance, which always leaves them room.

**Tests.** `TestASmallReportMayBeRepeatedAsOftenAsAnySmallRequest` and `TestLaterWindowsLeaveRoomForTheOldest`.
`TestRepeatsOfAReportAreRefusedLongBeforeNewOnes` had wanted a small report refused against the manual. It now repeats a large one, with the same limit.

**Cost.** In a backlog, a liar can make an aggregator hold twice as much.
