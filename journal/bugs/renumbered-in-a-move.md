# Interfaces that have only numbers lose their fault if those change in a move

A lead from earlier work, which the developer of the lines reproduced in a unit test. It is open.

**How it shows.** A faulty line has two interfaces, told apart only by `ifIndex`. They get new numbers after the hand-over, and before the new collector's first sample.
A link that was down then read blind for good if the line had a reserve, and healthy if not. With weak light, the repair alerted.

With `ifName` or `ifDescr` too, the fault kept alerting and the repair was healthy, whether the numbers changed before, during or after the move. So it was with numbers alone, before or after.

**Cause.** The old collector pairs a new number with the series whose last values it is like. An heir has had no sample of the old numbers, so all the new ones contend for the first series. The last to come gets it, and the rest are learnt afresh.

**Why it is open.** Pairing by the handed-over levels cannot tell a link that is still down from an unused port beside a repaired one. Earlier guesses at [renamed interfaces](state-labels-devices-and-sessions.md) hid faults.

**What failed.** Each new number was given a series of its own, by the handed-over state or level that it read like.
That was run on 104 mixes of working, failing and unused ports, in either order, with the repair before or after the heir's first sample.

| the line | right before | right after | but |
| --- | --- | --- | --- |
| Has a reserve | 15 | 94 | 5 that had been blind or healthy alerted for good after the repair |
| Has none (a first version) | 18 | 60 | 12 did |

All that stayed wrong had an unused port. If that and the failed link are both down, nothing says which is which, so no pairing is always right.
It was not kept, since it adds a mechanism and raises lasting false alerts where there were none.

**Test.** `TestKnownIssueInterfacesWithOnlyNumbersThatChangeInAMoveLoseTheirFault`.
