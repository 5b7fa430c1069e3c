# Collectors that die in an outage hold late lists for minutes

**Found by** reading the tests that the fixes after 0.5.0 had changed.

**How it showed.** With their old workloads, an outage's list ended 270 s after it, where 0.5.0 took a minute. A live list that 0.5.0 published was deferred. The alerts came on time in both.

**Cause.** They look like collectors that are slow to return, whose faults are promised in the list itself.

**Fix.** None yet. Ending the lists sooner would leave those faults to addenda, which programs written for 0.5.0 do not read.

**An attempt.** We had a live list wait for a stranded committee only if some of it was heard, its mergers were down, or four fifths of the fleet were silent. All three known issues of dead committees then went away, and a follower's live list took 10 s in place of 271 s.
But a committee that was still looking for a restored cluster had none of its 67 faults in that window's list. `TestLimitAfterARestoreListsWaitForACommitteeThatHasYetToComeBack` caught it. That trades a delay for faults that older readers never see, so it was not kept.

**Test.** `TestKnownIssueADeadMinorityKeepsAnOutagesListOpenForMinutes`, `TestKnownIssueACommitteeThatDiesInAnOutageDefersLiveLists`.
