# A window just after an outage is deferred behind the backlog

**Found by** the lead, with `audit simulate`. It is open.

**How it shows.** At seed 2920443, the majority came back after 88 s, and the leader was cut off 2 s later. The missed windows waited 20 s.
A window that closed 2 s after the outage was deferred behind them, with its alerts, which breaks the audit's rule `not-deferred`. One replay of that seed broke nothing.

**Likely cause.** Sets are decided in order, and missed ones [wait for returning collectors](slow-return-loses-backlog.md). The oldest had only 17 of 21 reports even at the end, which is few enough to begin that wait.

**Why it is open.** Ending that wait at the next window's deadline would lose clear faults again, which is worse. No other fix was tried. The audit's rule is unchanged, so a long simulation can report this.

**Test.** `TestKnownIssueAWindowJustAfterAnOutageIsDeferredBehindASlowBacklog`.
