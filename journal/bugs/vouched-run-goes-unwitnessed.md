# A voter that returned to its first machine after a vouch changed decided windows

**Found by** the tester of [witnessed starts](../witnessed-starts.md), which caused it. What was left open below is [closed by timing the stop](../timed-stops.md).

**How it showed.** Of three voters, A was cut off. S moved to a second machine, the operator vouched, and S and B decided windows. S then started on its first machine. A testified for it, and the two decided those windows again.

**Cause.** The proof took every run to be heard by a majority besides itself. One that is vouched for is heard by one voter fewer.

**Fix.** That run's fence leaves its voters two terms past the old disk. An answer from such a term now counts only if it testifies. Letting B object would not do, since B forgets if it restarts. A starter's answer counts only if its own machine remembers its disk.

**Test.** `TestAStartIsNotWitnessedPastARunThatWasVouchedFor` fails without it. `TestAnOldDiskDoesNotCompleteAProof` was the known issue's story.

**Cost.** Of two voters that restart together, one that is two terms behind the other takes the guard's rounds, and an election.

**What is open.** Of five voters, two stay up but cut off from before the vouch. Of the three vouched for, two had moved and return to machines that have not rebooted, and one is down.
Every message is as in two plain restarts beside a dead voter. Asking for one more witness closes this, and brings back the stall of those restarts, which takes only plain use. `TestKnownIssueTwoVotersThatGoBackToBeforeAVouchLoseItsWindows`.
Time could tell the two apart: a vouch would wait for some span, and a start after a longer stop would need the further witness. That was not built, since two restarts that take longer would stall again.
