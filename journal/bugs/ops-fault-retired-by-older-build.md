# A fault that 4fb5333 retired is learnt as normal when its line returns

**Found by** the tester of the operator's tools.

**How it showed.** Faulty lines were retired under 4fb5333, and added again after the upgrade. They read healthy.

**Cause.** [That release ended a retired line's fault](edge-readded-line-learns-its-fault.md). The upgraded state has none to hand to the line's new id.

**What failed.** The first staging after the upgrade marked every returning line as faulty. That passed the test.
But the state does not say which lines were retired while faulty, so healthy ones are marked too. With no baselines they [stay blind](../../README.md#known-issues) until they are accepted.
It also changes how stored entries apply, so it was not kept.

**Still open.** No fix can make the line alert, since a window's record has no levels, and its collectors dropped their baselines with the line. The old windows still show that the line alerted until it was retired, so an upgrade could mark it from those.
That needs a new command, and would give the line no baselines: it would be blind until it improves or is accepted.

**Test.** `TestKnownIssueAFaultThatAnOlderBuildRetiredIsForgotten`.
