# A second restore set the numbers of events and incidents back

**Found by** the tester of the operator's tools.

**How it showed.** Monday's backup was restored, and then Tuesday's. Followers of events missed all that came after, and an incident's number was used twice.

**Cause.** A restore skipped 100 numbers for each window since its own backup, so an older backup skipped further.

**Fix.** The numbers go on from the cluster's age in milliseconds, whatever the backup. They are set when the cluster resumes, by the voters' clocks and not by the one machine that restored. The lineage's time is a floor, and a restore draws its lineage past the one in `members.json`.

**Test.** `TestEachRestorePassesTheNumbersOfEveryEarlierOne`.

**Cost.** Numbers are longer after a restore: eleven digits in a cluster that is a year old.
