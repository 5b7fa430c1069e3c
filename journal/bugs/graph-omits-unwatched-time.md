# A graph did not mark the time in which its line was retired

Found by the seeded test of real collectors' graphs.

**How it showed.** The console and the command line had learnt to draw that mark, and never did.

**Cause.** The API left such spells out. The earlier fix's test gave the display a graph of its own making, so it could not show that.

**Fix.** The API sends them.

**Test.** `TestRealCollectorsGraphsHaveTheMeanOfEachMinuteThatWasMeasured` failed on all three seeds. `TestEveryViewFollowsFromTheWindows` was written with it, and found nothing on 24 seeds.

**Cost.** A program that reads a graph's `spells` can now meet `unwatched`, which its schema always allowed.
