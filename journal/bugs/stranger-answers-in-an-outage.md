# A stranger answered for a dead line in an outage

**Found by** reading the code, while testing the fixes to addresses.

**How it showed.** A dead line's address was leased to another line while most voters were down. It read healthy in the outage's last sets.

**Cause.** Only reports that blamed a silence waited for the addresses that follow an outage.

**Fix.** Every report that rests on probes waits. A line whose address has gone to another, or has come to be shared, keeps no verdict but a clear fault for the outage. Holding only the reports on lines that had been silent would miss a handover with no gap.

**Test.** `TestAStrangerDoesNotAnswerForADeadLineDuringAnOutage`.

**Cost.** All collectors that probe now report 7 s after an outage, and not only those with a newly silent line. So an outage of 8 s can defer a window.
