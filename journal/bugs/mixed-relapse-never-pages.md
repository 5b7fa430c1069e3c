# A relapse of a few faulty and a few blind lines never paged

**Found by** the second test of paging. A port had paged for 8 of each. It was acknowledged and repaired, and failed again.

**Cause.** The two incidents counted together for a first page, but apart for a later outage.

**Fix.** They count together for both.

**Test.** `TestAFewFaultyAndAFewBlindLinesThatFailAgainTogetherAreAnotherOutage`.
