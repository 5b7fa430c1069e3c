# A slow Alertmanager never got an acknowledgement

**Found by** the tester of the clients.

**How it showed.** With answers that took 1.2 s, no silence was ever made.

**Cause.** The second for which silences may hold up the alerts was also their deadline.

**Fix.** After that second the alerts go out, and the making of silences goes on beside them.

**Tests.** `TestASlowAlertmanagerStillGetsAnAcknowledgement`.
