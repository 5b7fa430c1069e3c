# A chance loss revived the alert of a repaired line

**Found by** [a test of the fixes to probing](../probing-fixes-tested.md).

**How it showed.** In simulation, lines with a stated limit of 1 alerted over two minutes after their repair, on 6 of 12 seeds. Beside a liar there were 255 such alerts.

**Cause.** Few escorts fit under that limit, so their evidence outlived the repair, and any one loss renewed it.

**Fix.** That takes two losses. No such seed alerts, and the liar gets 19.

**Test.** `TestAChanceLossDoesNotReviveTheAlertOfARepairedLine`.
