# Renaming a dead line's device in NetBox resolved its incident

Found by the test of the inventory at 0.5.0.

**How it showed.** The old name was retired, and the new one was blind, since it had never answered. Clearing a device's name retired its line too, though the sync said "skipped".

**Cause.** The sync knew a line only by its name, and retired it whatever its state.

**Fix.** [It remembers each line's object, and ends no fault](../edits-end-no-fault.md). The same rename by `put` or `apply` is a risk.

**Tests.** `TestNoPassEndsAFaultLosesAFactOrTakesAnothersLine`, `TestRenamingAFaultyLineByHandIsARisk`.

**Cost.** One more label on each synced line, which the first pass after the upgrade puts. A subscriber who unplugs and then leaves must be retired by hand.
