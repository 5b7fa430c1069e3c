# Paging through the quarantine skipped a collector

Found by a second tester of the clients and connectors.

**How it showed.** A release between two pages left another collector on neither.

**Cause.** The cursor was an offset.

**Fix.** It is the last collector's id. See [the other lists](client-worst-first-skips-incidents.md).

**Test.** `TestCollectorsThatMoveInAListAreEachOnOnePage`.

**Cost.** None.
