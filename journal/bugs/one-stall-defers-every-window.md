# One stall could defer every later window

**Found by** the audit, on an overloaded machine with windows of 0.5 s.

**How it showed.** Window after window was ranked 17.0 s after its close, although commits were quick. In a test, one stalled commit deferred all 160 windows, on ebe3d7e too.

**Cause.** A set that lacks a report [is gathered again](core-disk-stall-loses-backlog.md) when it passes its deadline in the queue. With a slow aggregator that takes 2 s.
If that is longer than a window, the next set passes its own deadline meanwhile, and so on.

**Fix.** While the first set is overdue, those behind it are gathered again as soon as they are past their cutoff. Their waits then overlap, and end before their deadlines.

**Test.** `TestOneStallDoesNotDeferEveryLaterWindow`.

**What is left.** Commits that steadily take longer than a window still defer windows, since each set that can be on time needs one. The test's counts for those were the same on ebe3d7e.

**Cost.** One more last call for some sets of a backlog.
