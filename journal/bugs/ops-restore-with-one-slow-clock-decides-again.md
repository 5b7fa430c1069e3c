# After a restore, one slow clock had published windows decided again

**Found by** the tester of the operator's tools.

**How it showed.** A restored cluster had two voters running, and one clock was 40 s slow. It marked too few windows as lost, and published the rest a second time, with other alerts.

**Cause.** Of two clocks that differ, a starting cluster takes the earlier, unless the log shows it to be wrong. A restored log ends at the backup, so it shows nothing.

**Fix.** The leader of a restored cluster first waits as long as the clocks differ. By then even the earlier has passed every window that the last cluster can have decided. The wait ends sooner if the clock is set, or a third voter runs.

**Test.** `TestARestoredClusterDecidesNothingAgainByTheSlowerOfTwoClocks`.

**What was rejected.** Marking as lost all that the later clock has passed. If that clock is a year ahead, the cluster then decides nothing for a year, even once it is set.

**Cost.** That wait. A restored cluster of one voter has only its own clock to go by.
