# No voter could restore a backup from before the voters were replaced

**Found by** the tester of the operator's tools.

**How it showed.** Each said that it was not a member when the backup was made.

**Cause.** The command checked the backup's members, and not those that the restore had chosen.

**Fix.** One check, against the chosen members, whose refusal names the voters. If the restored aggregator votes only among the latest members, those are chosen.

**Test.** `TestAVoterThatIsNewerThanTheBackupCanRestoreIt`.

**Cost.** None.
