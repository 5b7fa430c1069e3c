# A long acknowledged incident never resolved at the pager, if Alertmanager restarted at its end

**Found by** the tester of the clients, in a random run.

**How it showed.** An incident was acknowledged for over two repeat intervals. Alertmanager was down when it resolved. The pager's page stayed open for good.

**Cause.** Alertmanager had forgotten its page, so the alert had to fire once more before its end. That was done only for alerts that it showed, and after a restart it shows none.

**Fix.** It is done for every end whose silence lasted that long. A restart in that wait starts it again.

**Test.** `TestALongAcknowledgedAlertFiresOnceMoreThoughAlertmanagerIsAwayAtItsEnd`.

**A change of leader** during that wait is in [its own entry](last-page-forgotten-at-failover.md).

**Cost.** One more request to Alertmanager with each bulletin that has an end.
