# A restored incident was confirmed only in one leader's memory

**Found by** a reader of the code.

**How it showed.** Late alerts did not confirm it. Once it was recovering, a crash of Alertmanager lost its end.

**Cause.** Only the newest record counted, and earlier answers were kept in the process.

**Fix.** The answer follows from all the windows since the restore, with their late alerts.

**Test.** `TestALateAlertConfirmsARestoredIncident`, `TestARestoredPageEndsThoughAlertmanagerCrashesAsItRecovers`.

**Cost.** Up to 32 windows are read for each update of the outbox, while a restored incident is in doubt.
