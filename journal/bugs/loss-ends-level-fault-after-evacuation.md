# After an evacuation, the end of a line's loss ended its fault in the signal

Found by the tester of the moves.

**How it showed.** A line fell from 20 dB to 8 and lost 60% of its probes. Its committee was evacuated. When the loss ended, it read healthy at 8 dB.

**Cause.** A clear fault on a line with no baselines was taken for one that needs none. But the line had none only because it was still being learnt. A dead line that answered was trusted in the same way.

**Fix.** The line stays in doubt until its levels are warm, and none is blamed and still faulty, or far worse than on all other lines. A dead line waits only if some metric is blamed. Clear losses alert meanwhile.

**Test.** `TestTheEndOfALossEndsNoFaultInALevelWhoseBaselineIsLost`.

**Cost.** `doubts.json` has version 3. Such a line is blind for the rest of its warm-up if its loss ends sooner, or is too slight to be clear.
