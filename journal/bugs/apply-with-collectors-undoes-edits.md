# `apply --lines --collectors` undid the edits that came while it was under way

A tester found it on real processes: conn5-apply-with-collectors-undoes-edits. 0.7.0 has it too.

**How it showed.** During the upload of 300,000 lines, five leases, a label and a new line were confirmed. The command exited with 0 and undid them all. Without `--collectors` it was refused, as the manual says.

**Cause.** A change with collectors is first sent as a dry run, so that their folders can be made. The real change then took a fresh position in the log, which was past those edits.

**Fix.** The command takes its position before the dry run, with the client's `Begin`.

**Test.** `TestAChangeCountsAsSentWhenItsContextBegan` is of the client alone. The case shows that the command uses it, and is now refused with nothing undone.

**Cost.** One more request. An edit that comes while the command still reads its file counts as older than the file.
Beside a feed of leases, three uploads must now fit in 5 minutes, and not two. A second tester had one of 110 s refused, with nothing changed: x1-slow-apply-with-collectors-refused.
