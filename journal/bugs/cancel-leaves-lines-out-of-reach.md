# A cancel left lines blind until the next change

The manual of 0.5.0 admitted it.

**How it showed.** Lines were given other regions, and the move was cancelled. 140 of 280 stayed with collectors that could not reach them.

**Cause.** The edit takes effect at once, and a cancel drops only the move.

**Fix.** The cancel is refused while any line is out of its committee's reach.

**Test.** `TestNoCancelLeavesLinesOutOfTheirCollectorsReach`.

**Cost.** To go back, the operator applies the old files.
