# A fault that 4fb5333 retired is learnt as normal when its line returns

**Found by** the tester of the operator's tools.

**How it showed.** Faulty lines were retired under 4fb5333, and added again after the upgrade. They read healthy.

**Cause.** [That release ended a retired line's fault](bug-edge-readded-line-learns-its-fault.md). The upgraded state has none to hand to the line's new id.

**Still open.** No fix was tried. The old windows still show that the line alerted until it was retired, so an upgrade could mark it from those.
That needs a new command, and would give the line no baselines: it would be blind until it improves or is accepted.

**Test.** `TestKnownIssueAFaultThatAnOlderBuildRetiredIsForgotten`.
