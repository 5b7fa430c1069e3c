# The anchors of lines with many series came late

**Found by** a tester at the system's limits, as the case `limit-anchors-of-wide-lines-come-late`.

**How it showed.** A committee had 3,500 lines of 100 series. 96 windows after their warm-up its collector lost its disk, and over half of the lines had no anchor. They stayed blind, with their faults.

**Cause.** An answer to a poll held 64 KiB, which is about 50 such lines, where the pace assumed 512. And the next pass was put off by six windows for each poll, so one that had stored only pending anchors delayed the levels by hundreds.

**Fix.** Passes are paced by their lines. If a majority's answers nearly fill their frames, the next poll gives four times the room, up to 512 KiB. It then counts for as much more of a window's work. A link takes a large frame only once it has been given room.

| option | why not |
| --- | --- |
| A larger frame for all | Every liar could have it read, and older aggregators would end the link. |
| Several questions at once | Each answer lists the moved lines again, which looks at every line under the collector's lock. |
| Only the pace | By arithmetic, a pass with a dead member would still take over 200 windows. |

**Test.** `TestLinesWithManySeriesAreStoredWithinFifteenMinutes` has 128 series and a dead member, and failed before. `TestLiarsGetNoMoreRoomForTheirAnswers` has the liars.

With windows of 4 s, the case now has all 35 alerts and no blind line at its looks after 28 and 40 polls, and its control passes with windows of 2 s. Before, a run with windows of 3 s had 22 alerts and 1,251 lines with no anchor after 12 polls. Two runs of the fix with windows of 3 s were starved, and gave no verdict.

**Cost.** A question may have four more bytes, which older collectors overlook. They keep their small answers. Settling a large poll holds up to eight times the memory, until a window in which no poll closes.

**Left.** An aggregator still settles about 2 MiB of each member's answers in a window. So a fleet with millions of series for each aggregator takes longer than 15 minutes, by arithmetic from about 15 million.

The wiped collector is also slow while it checks 350,000 series against their anchors: about 9 core-seconds a poll, where it had taken 1.2. Half of that is in `Memory.advance`, and over a quarter is garbage collection. It fell behind its windows, and all its lines were blind after 12 polls. The old build took as much processor time, but already alerted for the lines that had anchors.
