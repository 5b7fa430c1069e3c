# An acknowledged page never resolved, if Alertmanager crashed

**Found by** the tester of pages, as a lead. The developer of pages showed it on real processes.

**How it showed.** An incident paged, and was acknowledged. Alertmanager was killed and started again. The pager never got "resolved".

**Cause.** Alertmanager saves its record of pages only every 15 minutes. Quorvet made the silence again before it sent the alert, so that nobody was paged twice. Alertmanager then knew of no page to resolve.

**Fix.** If an acknowledgement is older than Alertmanager's start, and its silence is newer, the alert fires once more before its end, as after a long acknowledgement.

**Test.** `TestAnAcknowledgedAlertFiresOnceMoreIfAlertmanagerHasCrashed`.

**Limit.** A second, clean restart before the end hides the crash. Waiting after every restart would cover that, but delay the end of each acknowledged page by a `group_interval`.
