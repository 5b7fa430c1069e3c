# The end of a fast download left a line with a 32-bit counter blind

**Found by** the tester of the fixes of verdicts, with `quorvet detect` and on a cluster. It came from [the fix for a wrapping counter's fall](wrapping-counter-hides-its-fall.md), and was in no release.

**How it showed.** A healthy line stayed blind from the end of a download until its next one. In two days of 60 s polls, the blind windows of 100 households rose from 2,137 to 19,710. Those of 100 lines with a nightly backup rose from 5,417 to 41,278.

**Cause.** The download blurred the counter, which forgot its baseline. The download's steps were then its usual ones, so its return looked like a fall.

**Fix.** A counter remembers its least step from while it was not blurred, and a fall must be far under that too. Both counts are back at what they were.

**Test.** `TestTheEndOfADownloadThatBlursACounterLeavesItsLineHealthy`.

**Cost.** A comparison for each sample of a counter. A blurred trunk that falls to a third of its slowest step or more reads healthy, as in 0.5.0. A household that a collector first sees in such a download is still blind after it, until it is accepted.
