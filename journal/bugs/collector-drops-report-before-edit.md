# A collector that was behind dropped its report on the window before an edit

**Found by** a tester (a model), on real processes.

**How it showed.** A collector was paused until 2 s after a close, while a line was added. Its report never came, and a clear fault was lost.

**Cause.** On waking it fetched an assignment that began with the next window, and took that to mean that it had had no lines.

**Fix.** It reports such a window under the assignment of its last report. That holds for a move too.

**Test.** `TestACollectorThatIsBehindReportsUnderTheDutyOfTheWindow`.

**Cost.** None.
