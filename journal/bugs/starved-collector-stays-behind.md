# A starved collector falls ever further behind

**Found by** reading `reportFrom`. **It is open**, and has been shown only in simulated time.

**How it shows.** A collector whose work takes 12 s a window is 100 s late after ten minutes. Its reports then count as missing. Its lines are blind if too many of its committee are as slow. Once it has the processor again it catches up at once, and finds a new fault.

**Cause.** It tests every window in order, and skips only those beyond the horizon.

**Why it was left.** To skip windows that are final saves only the forecast and the work for each line. Their samples must still be tested, or baselines and faults would have gaps. So it would help only a collector that is slightly too slow.
It would also pass over the doubts' work for each window, which keeps faults from reading healthy.

**What failed.** The collector went on from the first window that was not past its cutoff. It still tested the skipped samples, but reported none of their windows.
With 12 s of work a window, its last report was still too late. After one stall of a minute, a fault of two windows was in no report at all, where it had been in two late ones.
Those count if the cluster is waiting for a backlog. So it loses faults, and was not kept.
A collector that cannot test samples as fast as they come must either fall behind or drop some.

**Test.** `TestKnownIssueAStarvedCollectorFallsEverFurtherBehind`.
