# A revoked collector's name could be enrolled again, and the change then hung

**Found by** the tester of the operator's tools.

**How it showed.** After a cancel or a restore, the name was accepted. Its collector got 403 for ever, and the change waited for it.

**Cause.** Names were checked only against the epoch, which had lost it.

**Fix.** They are checked against the revocations too.

**Test.** `TestARevokedNameIsNotEnrolledAgainAfterACancel`, and the tester's run.

**Cost.** None.
