# Collectors that die in an outage hold late lists for minutes

**Found by** reading the tests that the fixes after 0.5.0 had changed.

**How it showed.** With their old workloads, an outage's list ended 270 s after it, where 0.5.0 took a minute. A live list that 0.5.0 published was deferred. The alerts came on time in both.

**Cause.** They look like collectors that are slow to return, whose faults are promised in the list itself.

**Fix.** None yet. Ending the lists sooner would leave those faults to addenda, which programs written for 0.5.0 do not read.

**Test.** `TestKnownIssueADeadMinorityKeepsAnOutagesListOpenForMinutes`, `TestKnownIssueACommitteeThatDiesInAnOutageDefersLiveLists`.
