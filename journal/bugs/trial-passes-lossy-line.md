# The end of a trial called a lossy line healthy

**Found by** [a test of the fixes to probing](../probing-fixes-tested.md).

**How it showed.** A line with 60% loss was blind, and then read healthy for 20 to 30 s.

**Cause.** The first answer after the trial dropped all evidence of loss.

**Fix.** Evidence is dropped only once the limit is disbelieved.

**Test.** `TestTheEndOfATrialPassesNoLossyLine`.

**Cost.** With a stated 12, a real 1 and 21 members, 1,869 of the first 3,000 verdicts are blind, against 713, and 1,748 with no trial. In the next half hour 19 are, against 447 with no trial.
