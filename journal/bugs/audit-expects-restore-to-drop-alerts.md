# The audit expected a restore to delete late alerts

Found by the author of the recovery fixes, with `audit scenarios restore --seed 90739`, and traced by their tester.

**How it showed.** `explained` broke: after a restore, a line's history had an alert in a window whose late list was gone.

**Cause.** The rule asserted [a bug that is now fixed](restore-drops-open-lists.md). The history was right. All seven collectors had reported the fault, and with that run's backup restored, `late/so-far` has the alert.

**Fix.** The last sweep reads `late/so-far` from every replica wherever `late` answers 410.

- An alert that a history shows after the restore must be on that list. So must one shown before the backup, which the old rule excused.
- The list must be the same on every replica, call itself incomplete, and hold only undecided lines. If the final list was read, it must be part of that. Otherwise its alerts are held against the reports and the threshold, and count in the FDP.

A second run of that seed, with 11 restores, breaks the old rule 30 times, and no new one.

**Could CI have hit it?** CI does not play that scenario. Its simulated restore uses the same rule, so it could have, but ten runs of that seed cut no list with alerts short. Three lists were, in 77 simulated restores with other seeds.

**Test.** `TestTheLateAlertsThatARestoreKeepsAreJudgedLikeAnyOthers`.

**Cost.** One more read for each lost list and replica, after the faults have ended.
