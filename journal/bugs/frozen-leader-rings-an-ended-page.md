# A leader that woke from a freeze rang a page that had ended

Found by looping `TestRealAlertmanagersThroughFailoversAndAnOutage`, 10 to 20 copies on three cores.

**How it showed.** In 2 of 53 runs the pager was told "firing" for a resolved page, a tenth of a second after the old leader woke in the run that was timed. The new leader ends such a page again at its next list.

**Cause.** A leader confirms its lead before each post, and took the answer for fresh however long it had been in coming. Frozen while it waited, it read the answer from before the freeze first. Frozen after it, it began the post's timeout only on waking, or wrote before that timer had run. These come from reading, and which of them the two runs met is not known.

**Fix.** A confirmation that took 10 s or more is asked for once more. The post's 10 s count from the confirmation, and its connection looks at the clock just before it writes.

**Tests.** `TestALeaderThatFreezesWhileItConfirmsItsLeadRingsNoEndedPage` and `TestARequestWhoseTimeRanOutInAFreezeIsNotWritten` fail without it. `TestALeaderWhoseEveryConfirmationIsSlowStillPages` is why it asks only once more.

With the fix, the real test passed 84 of 84 runs, 14 at a time on three cores. With 30 copies of `TestRealTargets` beside those it failed 8 times: the clusters then really stopped publishing, or answering.

**Cost.** One more round trip after a confirmation of 10 s.

**What is left.** Alertmanager cannot refuse a deposed leader. So a post can still be up to 10 s old, as on a slow path, and a freeze can still fall between the look at the clock and the write.
