# `--wait` succeeded although its change had been dropped

**Found by** the tester of the operator's tools.

**How it showed.** A cancel or a restore ended the change, and `apply --wait` exited 0.

**Cause.** It waited only until no change was under way.

**Fix.** It fails when it sees a cancel, or an epoch before its own. `apply` also ends with a dry run of its files, and fails if that would add or change a line, retire one, or enrol a collector.

**Test.** `TestAWaitFailsIfItsChangeWasDropped`. The tester's runs now exit 1.

**What failed on the way.** A record of cancels in the replicated state would be exact, but needs a new kind of command. Without it, a cancel that another change follows within one poll is seen only by that dry run.

**Cost.** `apply --wait` sends its files once more.

**The tester of the fixes** showed a regression: the wait failed if a later change only added lines. Such lines now count only if its own change retired some (`TestAWaitSucceedsThoughALaterChangeAddedLines`).
A cancel that another change follows was [mended later](ops-wait-misses-epochs.md). `quorvet changes --wait` waits for no change in particular, and succeeds after a cancel.
