# A crash brought back an old state

**Found by** the tester of feeds, on real processes.

**How it showed.** A link went down just after a save, and its collectors were killed. It then read healthy, and a repaired one alerted for good.

**Cause.** A change that is sent only once was saved only with the baselines, every 30 windows.

**Fix.** Each change is appended to `data/states` and synced before its write is confirmed. A row that cannot be read makes the states before it unknown. See [the decision](../states-and-dropped-samples.md).

**Test.** `TestAConfirmedChangeOfStateOutlastsACrash`, `TestNoMishapOfAFeedHidesAFaultOrBlindsALineForLong`.

**Cost.** One sync for each write that changes a state. On a hung disk, writes with such states get 503.
