# A seat that returns as its committee falls silent defers a list

**Found by** the second reader of the audit's rules, in a simulated run of short outages. It was not tried on real processes.

**How it showed.** A liar was silent for a minute after an outage. It then reported on a window that the rest of its committee skipped. That list was deferred, though the guarantees end it at the cutoff.

**Cause.** `tally.misses` takes a stranded seat as lacking if it is in no view, and one report makes no view.

**Fix.** None yet. **It is open.** Leaving out the seats that a holder has named ends the test's list after 10 s in place of 271 s.
That was not kept, since no other test was run with it. A named report can die with its holder, and its faults would then reach only the addendum.

**Test.** `TestKnownIssueASeatThatReturnsAsItsCommitteeFallsSilentDefersAList`.
