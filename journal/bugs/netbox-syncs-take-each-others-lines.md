# One NetBox sync took over another's line, and then retired it

Found by the test of the inventory at 0.5.0.

**How it showed.** A virtual machine with a device's name got that device's line.

**Cause.** A put never looked at `synced_from`.

**Fix.** An object whose name is another sync's line is reported and skipped.

**Tests.** `TestNoPassEndsAFaultLosesAFactOrTakesAnothersLine`.

**Cost.** To change a sync's `--source`, its lines' `synced_from` must be emptied first.
