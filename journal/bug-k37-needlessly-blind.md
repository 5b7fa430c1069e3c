# Healthy lines were blind despite prompt reports (K37)

**Found by** the project's own audit and notes.

**How it showed.** In an epoch's first window, around failures, and after one slow report.

**Cause.** Reports went to a failing owner, or were split between an owner that had returned and its standby.

**Fix.** The second owner has a copy of each, and merges a committee as soon as any of it reports there. [A leader that hears a minority waits](bug-core-deaf-leader-drops-weak-faults.md).

**Tests.** `TestCopiesMakeWholeACommitteeThatIsSplitBetweenOwners`. We also took away the audit's 10 s of allowance around failures, for five simulated hours of failing aggregators. That left 2 breaks in 1,959 windows, both with four of seven failing. It was 2 in 1,946 with copies that were not merged so soon, which is too few to tell apart.

**What is left.** A committee that loses all three owners at a close is undecided in that set (`TestKnownIssueACommitteeThatLosesAllItsOwnersAtTheCloseIsBlindInThatSet`). One slow report also leaves undecided a line that liars have flooded. To wait for either would let a withholding committee or liar hold every window.

**Cost.** A committee with a JSON reporter, or with a liar that reports to the second owner, is merged twice.
