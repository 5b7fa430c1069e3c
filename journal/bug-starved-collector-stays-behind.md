# A starved collector falls ever further behind

**Found by** reading `reportFrom`. **It is open**, and has been shown only in simulated time.

**How it shows.** A collector whose work takes 12 s a window is 100 s late after ten minutes. Its reports then count as missing. Its lines are blind if too many of its committee are as slow. Once it has the processor again it catches up at once, and finds a new fault.

**Cause.** It tests every window in order, and skips only those beyond the horizon.

**Why it was left.** To skip windows that are final saves only the forecast and the work for each line. Their samples must still be tested, or baselines and faults would have gaps. So it would help only a collector that is slightly too slow.
It would also pass over the doubts' work for each window, which keeps faults from reading healthy. That was not tried: it risks a wrong answer to mend a named blindness.

**Test.** `TestKnownIssueAStarvedCollectorFallsEverFurtherBehind`.
