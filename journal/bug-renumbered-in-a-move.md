# Interfaces that have only numbers lose their fault if those change in a move

A lead from earlier work, which the developer of the lines reproduced in a unit test. It is open.

**How it shows.** A faulty line has two interfaces, told apart only by `ifIndex`. They get new numbers after the hand-over, and before the new collector's first sample.
A link that was down then read blind for good if the line had a reserve, and healthy if not. With weak light, the repair alerted.

With `ifName` or `ifDescr` too, the fault kept alerting and the repair was healthy, whether the numbers changed before, during or after the move. So it was with numbers alone, before or after.

**Cause.** The old collector pairs a new number with the series whose last values it is like. An heir has had no sample of the old numbers, so it pairs them by their order.

**Why it is open.** Pairing by the handed-over levels cannot tell a link that is still down from an unused port beside a repaired one. Earlier guesses at [renamed interfaces](bug-state-labels-devices-and-sessions.md) hid faults, so no fix was tried.

**Test.** `TestKnownIssueInterfacesWithOnlyNumbersThatChangeInAMoveLoseTheirFault`.
