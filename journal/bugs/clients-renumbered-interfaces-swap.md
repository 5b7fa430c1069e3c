# Renumbered interfaces took each other's baselines

Found by the tester of the clients.

**How it showed.** A device rebooted with new `ifIndex` values and the same `ifName`. A link that stayed down read as healthy for good, and a healthy line alerted for good.
A new interface with no cable also took the history of one that had been removed, and alerted.

**Cause.** A series that matched no sibling was placed by its value, and by which sibling was overdue. The labels that still matched were not read.

**Fix.** It goes to the sibling that has its name, and no other series can take that place from it (`placeStray`). A named sibling that the others have outlived by four polls has not just changed its labels, so it is the last choice.

**Test.** `TestRenumberedInterfacesKeepTheirOwnBaselines`, `TestANewInterfaceDoesNotTakeTheHistoryOfOneThatWasRemoved`.

**Cost.** An interface that is away while the others run, and comes back under another name, warms up again.
