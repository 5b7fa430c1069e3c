# A doubt ended on old news (L6)

Found by the code reviewer, and shown by the tester of the collector.

**How it showed.** A collector learnt a line while the aggregators were down, and the line failed meanwhile. It then voted like a liar.

**Cause.** The notice of active faults had no date.

**Fix.** The notice is kept with the last window that it covers. A doubt ends only on one that covers a window in which the baselines were warm.

**Test.** `TestOldNewsEndsNoDoubt`.

**Cost.** A doubt ends a window or two later.
