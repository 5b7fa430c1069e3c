# A queue that kept swelling alerted beside liars

**Found by** the project's own tests, as a known issue.

**How it showed.** A queue that emptied for 1 to 4 s in each minute alerted from about its tenth minute, for good.

**Cause.** Looking closely at each swell used up the credit for fast probes. The member then saw no rests.

**Fix.** Once a delay has seemed raised for longer than one swell, fast probes cost no credit.

**Test.** `TestLiarsFrameNoLineWhoseQueueKeepsSwelling`.

**Cost.** Such a line gets 6 or 7 probes a second, where it got 4. A rest of one second can still be missed: one line of 40 alerted in 20 minutes. `TestLimitAQueueThatEmptiesOnlyBetweenAMembersProbesAlertsBesideLiars` has the reason.
