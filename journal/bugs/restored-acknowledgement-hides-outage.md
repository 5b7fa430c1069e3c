# A restored acknowledgement hid a new outage

**Found by** the second test of paging. A port was acknowledged, backed up and repaired. It died again, and after a restore nobody was paged.

**Cause.** The lost windows held the repair, so two outages looked like one.

**Fix.** Trouble that shows after a restore counts as another outage. Ending every acknowledgement in the restore itself was not tried: it needs a new command, and would also end those of repaired faults.

**Test.** `TestLimitAnAcknowledgedFaultThatShowsAfterARestorePagesAgain`.

**Cost.** An acknowledged fault that has lasted since the backup pages once more.
