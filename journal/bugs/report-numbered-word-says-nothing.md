# A word said nothing if its number came with it

**Found by** a tester, as `report-numbered-word-says-nothing`.

**How it showed.** A power cut that came as `dyinggasp(4)` paged, and a line that began as `los(1)` read healthy.

**Cause.** The number was taken, and the word never read.

**Fix.** The word counts wherever nobody has declared what its number means.

**Test.** `TestAWordSaysAsMuchWithItsNumber`.

**Cost.** Such a line's reason shows Quorvet's code for the word, and not the device's number.
