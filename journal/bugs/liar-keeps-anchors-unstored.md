# One liar kept a committee's anchors from being stored

Found by the tester of real collectors.

**How it showed.** A liar said that levels had moved while only one honest member was fed, and that none had once the second was. A lost disk then left the lines blind.

**Cause.** A member had nothing new to say once it had made an offer, even one that found no majority.

**Fix.** The aggregator remembers which seats offered a series that was not stored, and counts those as having news.

**Test.** `TestOneLiarCannotKeepAnchorsFromBeingStored`.

**Cost.** A map entry for each such line. A liar can still hold back the renewal of a stored level, until the review every 1,080 windows.
