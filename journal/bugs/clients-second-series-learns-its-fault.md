# A second series learnt its fault, and its repair alerted for good

A second tester of the clients found it. Two series under one metric read alike until one became faulty. The line read healthy, and alerted once it was repaired.

**Cause.** A series that differed for eight polls got a metric of its own, `NAME (series 2)`. Often the fault was why it differed, so it warmed up on the fault.
The same tester traced other wrong answers to this rule, with standby pollers, changed labels and hand-overs.

**Fix.** The rule is undone, and series are chosen as at 4fb5333. No release stored such a metric.

**Test.** `TestTheRepairOfASecondSeriesDoesNotAlert` had 20 of 20 windows alert, and now has none.

**Cost.** A fault in a second series was missed again, until [series were named by their labels](k39-second-series-untested.md).
