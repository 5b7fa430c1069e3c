# Two replacements at once dropped a voter from `cluster.json`

**Found by** the tester of the operator's tools.

**How it showed.** `renew --all` and `rekey` then passed over that voter, which went on taking the ended tokens.

**Cause.** A command read the members once, waited for the new machine, and then wrote that list.

**Fix.** After each step it asks the cluster again, and writes the answer, under a lock on the folder. `ca.pem` is read again under the same lock.

**Test.** `TestTwoReplacementsAtOnceLeaveTheFolderRight`.

**Cost.** One more `status` for each step.
