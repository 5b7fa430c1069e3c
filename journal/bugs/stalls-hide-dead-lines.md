# Collectors that stalled every few seconds left dead lines blind

**Found by** an old bug script, on a busy machine ([the last audit](../last-audit.md)).

**How it showed.** Half of 2,000 dead lines were blind in some windows. Pausing the collectors every 3 s did the same.

**Cause.** A stall can lose answers, so it voided every unanswered probe of the last 2 s.

**Fix.** It voids only those whose answers were still expected: within one and a half times the line's delay, and at least 250 ms. Trains and volleys are voided whole, as before.

**Test.** `TestACollectorThatKeepsPausingStillFindsDeadLines`. A dead line had 6 losses counted in a minute, and now each has at least 20. Healthy ones have none.

**Cost.** An answer that is unusually late, and is then dropped in a stall, counts as one loss.
