# Healthy lines were blind despite prompt reports (K37)

**Found by** the project's own audit and notes.

**How it showed.** In an epoch's first window, around failures, and after one slow report.

**Cause.** Reports went to a failing owner, or were split between an owner that had returned and its standby.

**Fix.** The second owner has a copy of each, and merges a committee as soon as any of it reports there. [A leader that hears a minority waits](core-deaf-leader-drops-weak-faults.md).

**Tests.** `TestCopiesMakeWholeACommitteeThatIsSplitBetweenOwners`. We also took away the audit's 10 s of allowance around failures, for five simulated hours of failing aggregators. That left 2 breaks in 1,959 windows, both with four of seven failing. It was 2 in 1,946 with copies that were not merged so soon, which is too few to tell apart.

**All three owners.** A committee that lost them at a close was still undecided in that set. We had argued that waiting would let a withholding committee hold every window.
That was wrong: the wait can depend on the owners' silence, which liars cannot bring about. The set now waits up to 2.75 s for a view of such a committee, and up to 1 s more within that for four fifths of its reports,
if an aggregator failed in the last 10 s. `TestASetWaitsForACommitteeThatLosesAllItsOwnersAtTheClose` and `TestADeadCommitteeWithDeadOwnersIsSoonNotWaitedFor` show both sides.
On real processes, with three of seven paused, the set had the committee blind after 0.39 s. It now has it whole after 1.57 s.

**What is left.** Owners that are cut off from their peers keep their collectors for 3 s.
A wait of 5 s cured that. But it held every other committee's alerts for 4.5 s in seed 440031, where the audit allows 3 s for promise 7, so we took it back. [They now hold back their acknowledgements](cut-off-owners-blind-a-committee.md), which leaves only JSON reporters.
One slow report leaves undecided a line that liars have flooded. To wait for it would let a liar hold every window.
A large fleet [takes turns](k36-no-other-aggregator-by-the-cutoff.md) to dial other aggregators, so there that may not be enough. That was not measured.

**Cost.** A committee with a JSON reporter, or with a liar that reports to the second owner, is merged twice. A set that loses three owners at once comes under 3 s later.
