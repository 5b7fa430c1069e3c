# Liars chose the numbers of a reason while one honest collector was down

Found by the record check of 0.5.0.

**How it showed.** Two of five made a fall of 12 dB read as 4.5 dB.

**Cause.** With answers missing, a median was sound if a majority lay within a third of its own size. For a level in dBm that is about 8 dB.

**Fix.** They must lie within a third of the distance between the value and what was expected. Otherwise there is no reason.
Liars can still move it that far: with two answers against two, nothing says which pair is honest, and honest collectors differ too.

**Test.** `TestLiarsMoveAReasonByAThirdOfItsDepartureAtMost`.

**Cost.** A small fault on which honest collectors differ widely has no reason, unless all of them answer.
