# A fault that a silence had split never paged

**Found by** the second test of paging. Seven lines failed in each of two ports of a large node, one port under a silence.

**Cause.** Silenced lines are grouped apart, and nothing grouped them again.

**Fix.** When its silence ends, a warning is grouped with the small incidents that began within 5 minutes of it.

**Test.** `TestAFaultThatASilenceHadSplitPagesWhenThatEnds`.
