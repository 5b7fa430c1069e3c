# A view of JSON reports stood for its whole committee (K49)

**Found by** the project's own audit and notes.

**How it showed.** With half of the fleet reporting in JSON, sets went without prompt reports, and named their lines blind.

**Cause.** A standby held a bare majority of JSON reports, and its view came first. The window that was held probably had a quarantine.

**Fix.** [Such a view is provisional](../simulator-breaks.md), and a quarantine restarts only its own committees. The second owner now has the other reports too. Seed 89037 passes, but it never replayed reliably, so that is no proof.

**Tests.** `TestAViewOfJSONReportsDoesNotStandForTheLinkedCollectors`, `TestAQuarantineDuringAWindowDoesNotHoldIt`.

**Cost.** A last call, where the linked collectors are silent.
