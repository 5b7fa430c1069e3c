# A test of a first page failed when another voter led

**Found by** a loop of the newest tests. `TestTheFirstPageSaysWhyOrGoesWithout` paged after 359 ms of simulated time, and allows 350. That was once in about 500 runs.

**Cause.** Aggregator 0 nearly always wins a simulated cluster's first election. In that run it finished its start 40 ms late, and aggregator 1 won. That one has no links to the committee, so its question takes one more round trip, of 30 ms. The product was right.

**Fix.** The test allows that round trip when aggregator 0 does not lead, and is otherwise unchanged. A second reader accepted this.

**Test.** In a build that favours aggregator 1, it failed 4 of 6 runs before, and none of 20 after. That build also ran the package's other tests once, save those that need the tag `integration`, and they passed.

**Cost.** None.
