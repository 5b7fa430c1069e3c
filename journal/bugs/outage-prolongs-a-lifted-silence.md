# An outage of the cluster prolonged a silence that had been lifted

Found by `TestRareActsKeepThePromises`. No release had it.

**How it showed.** Once, after a long outage, Alertmanager lacked an open incident's ticket for 56 s, which broke the audit's rule `paged`. That run's record was not kept, so this cause comes from reading the code.

**Cause.** The fix for work that ends inside its silence lets lines stay excused while they are blind just after an outage. It did so after a lift too.

**Fix.** After a lift, a blind window ends the excuse, as in 0.5.0. The audit's rule is unchanged.

**Test.** `TestAnOutageOfTheClusterProlongsNoLiftedSilence`.

**Cost.** Finished work pages if its silence is lifted within a minute of the repair, and an outage comes in between.
