# An acknowledged page never resolved, if Alertmanager crashed

**Found by** the tester of pages, as a lead. The developer of pages showed it on real processes.

**How it showed.** An incident paged, and was acknowledged. Alertmanager was killed and started again. The pager never got "resolved".

**Cause.** Alertmanager saves its record of pages only every 15 minutes. Quorvet made the silence again before it sent the alert, so that nobody was paged twice. Alertmanager then knew of no page to resolve.

**Fix.** A leader that finds a silence gone after a restart says so in the new one's comment. That alert fires once more before its end, as after a long acknowledgement.

**Test.** `TestAnAcknowledgedAlertFiresOnceMoreIfAlertmanagerHasCrashed`.

**What failed on the way.** The first fix compared the times of the acknowledgement, the start and the silence. The tester of the fixes showed that it missed a second restart, an end while Alertmanager was down, and gossip.
It also paged at the end of an incident that had never paged (`TestAnIncidentThatNeverPagedDoesNotAtItsEnd`).

**Still open.** If no leader saw the silence before the crash, nothing shows that one happened, and a page after the repair would be the worse guess. That is a known issue.

**A second tester of the fixes** showed that a borrowed path did not know what the last one had seen. All paths to one URL now share that (`TestACrashIsNoticedThroughABorrowedPath`).
A crash after the end can also bring the silence back without its receipt, and the alert then fires once more. That is a known issue.

**Tried for that, and not kept.** The leader kept the receipts in its memory too. A real Alertmanager was then killed after it had taken the end, and before its next flush.
It had lost the last page, and the pager never got "resolved". Without that memory, the one more "firing" brings it. The leader cannot see which side of the flush a crash fell on, and a page that stays open is the worse fault.
Trusting the memory only after a whole flush would shorten the 15 minutes, but would not end them. That was not tried.
