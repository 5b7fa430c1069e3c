# A refused command could lose late alerts (L12)

**Found by** the code reviewer.

**How it showed.** By reading. No trigger is known.

**Cause.** A batch tells only of its last refusal, and the leader forgot late alerts once it had proposed them.

**Fix.** The command that makes a list final has all of its alerts. A repeated alert changes nothing. Sets need no such care, since each is refused if the one before was.

**Tests.** `TestALateAlertThatWasRefusedIsInTheFinalList`.

**Cost.** Late alerts are in the log twice.
