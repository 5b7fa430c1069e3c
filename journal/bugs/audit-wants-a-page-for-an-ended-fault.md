# The audit wanted a page for a fault that had ended before a restore

**Found by** `audit simulate`, seed 1070076.

**How it showed.** `paged` broke: after a restore, Alertmanager lacked a live incident for two minutes.

**Cause.** The checker was wrong. The incident's one line had alerted once, before the backup, and never again. Such an incident [is not raised anew](ops-restore-pages-for-repaired-outage.md), and the rule was older than that.

**Fix.** The recorder notes the live incidents that Alertmanager lacks and none of whose lines alerts. Only those are excused, if they opened before a restore, and only for 32 windows after it.

**Test.** `TestOnlyAQuietIncidentFromBeforeARestoreMayGoUnpaged`.

**Cost.** None.
