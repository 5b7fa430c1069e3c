# Undoing an apply gave a dead line another's address

**Found by** a tester of 0.7.0, as the case `ops-undo-by-apply-hides-dead-line`.

**How it showed.** A dead line's address had gone to another. One file left the line out, and the old file brought it back. It took the address, and read healthy on the other modem's answers.

**Cause.** Only `put` marked a line as returning. From `apply`, its new id made a fresh claim to the address.

**Fix.** `apply` marks it too, with an edit that names all of its facts, since a file is the whole truth.

**Test.** `TestALineReturnsInTheSameWayByPutAndByApply` draws 40 stories of shared and taken addresses. It failed before.

**Cost.** None.
