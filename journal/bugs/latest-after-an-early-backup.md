# After a restore, `latest` said that no window had been decided

**Found by** the audit, in its scenario `restore`.

**How it showed.** A backup was taken before the cluster's first window was decided. After its restore, `latest` answered 404 for some seconds, although readers had had later windows.

**Cause.** It answers 503 between a restore and the next window, but knew that state only by a record from before.

**Fix.** It goes by the lost windows too.

**Test.** `TestARestoreFromBeforeTheFirstWindowDoesNotSayThatThereWasNone`.

**Cost.** None.
