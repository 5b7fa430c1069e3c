# Putting back an export undid confirmed edits

Known from [overtaken edits](../overtaken-edits.md).

**How it showed.** One run lost 184 of 3,737 addresses, and nothing said so.

**Cause.** A file did not say what its author had seen.

**Fix.** [Each exported row has a stamp](../edits-end-no-fault.md). Overwriting what has changed since is refused as a risk, by `put` and by `apply`.

**Tests.** `TestAnOldExportUndoesNoNewerEditUnasked`.

**Cost.** An export has one more column, of up to 18 bytes a line.
