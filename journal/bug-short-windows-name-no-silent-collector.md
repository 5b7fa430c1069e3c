# With short windows, a silent collector is never named

A lead from earlier work, which the developer of the core reproduced on real processes. It is open.

**How it shows.** With 1 s windows, a collector was named as `withholding` after 31 silent ones. With windows of 0.5, 0.33 and 0.25 s it was not named in over 30 s.

**Cause.** A window is scored at its cutoff, 10 s after its close, which explains the 31. But a request forgets all that is 30 windows before the last decided one.
With windows under 1 s that leaves fewer than the 20 that are needed, and from a third of a second down it leaves none, for any behaviour.

**Why it is open.** It was found too late to test a fix. Left to try: count the 30 from the last window that is past its cutoff.

**Test.** `TestKnownIssueWithShortWindowsASilentCollectorIsNeverNamed`.
