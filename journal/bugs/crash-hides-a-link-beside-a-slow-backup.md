# After a crash, a dead link read healthy beside a backup with slower polls

A tester found it on real processes: x4-crash-hides-link-beside-slow-backup. 4e807e19 has it too, and [the fix for crashes](dead-links-taken-for-replaced.md) had left it.

**How it showed.** A backup began to be polled every 12 ticks beside a fibre that was polled at each. The fibre died, and all collectors were killed before their next save. Afterwards 18 to 20 of 24 such lines read healthy.

**Cause.** Polls that begin within two intervals of the restart may have begun before it. That interval was the fibre's, so the backup's first poll came too late, and passed for a new modem's.

**Fix.** The new polls' own interval counts, if it is longer.

**Test.** `TestACrashHidesNoLinkThatDiedBesideASlowerBackup` failed for 7 of its 15 intervals. The case passes. This fix has had no tester.

**Cost.** After a crash, a slowly polled modem that replaces a dead one within two of its polls passes for a backup, and its line alerts until it is accepted. The code runs only for a state that went down since the last save before a crash, and was not timed.
