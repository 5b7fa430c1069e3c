# A graph showed 5% loss as none, and 1.7% as 17%

Found by the test of reports at 0.5.0.

**How it showed.** The point depended on where in its window a probe was lost.

**Cause.** After a calm window, only the last sample counted.

**Fix.** Every sample counts.

**Test.** `TestAPointIsTheMeanOfAllItsSamples`.

**Cost.** One addition for each sample.
