# A new collector sided with two liars

Found by the tester of the collector.

**How it showed.** Two of five collectors called a faulty line healthy, two saw the fault, and the fifth was replaced. The line went from blind to healthy for good.

**Cause.** The line had never alerted, so it had no active fault. The successor learnt its level, and gave the third healthy verdict.

**Fix.** A collector that is learning a blind line asks its aggregator which lines were contested in the last window. It abstains on those. After three such answers in a row it abstains until the others see the line well.
All learners ask in the same windows, so a dispute that only their own verdicts made is gone at the next answer.

**Test.** `TestALearnerDoesNotSideWithLiars` on a simulated cluster, and `TestALearnerAbstainsOnADisputedLineUntilItIsSeenWell`.

**What failed.** Two rules were dropped on paper. Abstaining on every blind line would never let a new cluster start. Abstaining for good after one dispute would let liars blind every line whose honest collectors warm up a window apart.
Liars who give no verdicts while the learner warms up look like collectors that lost their disks too. That is [K6](k6-fault-learnt-in-warm-up.md).

**Cost.** A learner cannot tell this from two liars who call a healthy line faulty. That line now stays blind while they lie, as it was while the seat was empty. A learner with blind lines sends one small question every 4 windows.

**Replaced.** The tester of the core broke this fix in three ways. [The rule that took its place](core-quiet-liars-teach-successor.md) keeps the tests above.
