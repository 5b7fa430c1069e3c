# Restarts of Alertmanager stopped being noticed

**Found by** a reader of the code.

**How it showed.** After five quick restarts, a much later crash left a page open at the receiver.

**Cause.** They were taken for several Alertmanagers behind one address, and the start was never read again.

**Fix.** It is always read. Twelve equal answers in a row show one Alertmanager.

**Test.** `TestACrashIsStillNoticedLongAfterAlertmanagerKeptRestarting`.

**Cost.** None.
