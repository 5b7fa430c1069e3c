# A failure after bounced work could ring twice

**Found by** repeating new tests. The fix for bounced work caused it.

**How it showed.** `TestFinishedWorkDoesNotPageIfItBouncedItsLinesThreeTimes` failed in 3 of 8 runs, with two pages for one outage.

**Cause.** The pager saw the new alerts before the tracker did, and paged. The tracker then took them for another outage, and paged again.

**Fix.** After such a pause, the newest window counts only once the incident reflects it, or the next window comes.

**Test.** That test, in 200 runs.

**Cost.** If the tracker finds no news in it, that page comes one window later.
