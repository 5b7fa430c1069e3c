# A line that had improved alerted for good when it went back after a move

Found by the developer of the moves, while checking lines that are retired and added again.

**How it showed.** On real processes, a signal rose from 20 dB to 30. Its line was retired and added again, and then went back to 20. It alerted until the run ended.
Six lines that were faulty when they were retired, upward or downward, alerted after their return, and read healthy at their old levels.

**Cause.** A return to an old good level is healthy, but only the old collectors knew that level.

**Fix.** The line's [reserve](k6-fault-learnt-in-warm-up.md) has it, and the new collectors take it as the former level.

**Test.** `TestALineThatHadImprovedMayGoBackAfterAMove`.

**Cost.** After a move, such a return was healthy for a whole day, however briefly the old level had stood. That was [a bug](successors-excuse-old-levels.md).
