# Evidence was called gone while its holders were only paused

**Found by** the tester of pages.

**How it showed.** The two aggregators that held a line's reports were paused. `/v1/evidence` answered 410, which is final, and 200 once they were back.

**Cause.** An aggregator that did not answer counted as one that had nothing.

**Fix.** If the reports are not found, and two aggregators have not answered, the answer is 503. A window that is too old for anyone to hold still gets 410.

**Test.** `TestEvidenceIsNotCalledGoneWhileItsOwnersAreOutOfReach`.

**Cost.** While two aggregators are down, evidence of the last 360 windows that really is gone gets 503 too.

**Not chosen.** Answering 503 if just one is away. Each report goes to two, so the other would have it, unless it has lost its memory as well.
