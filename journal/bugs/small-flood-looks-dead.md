# One collector's 25 pings a second made a strict modem look dead

**Found by** running the test of floods on more seeds. Its flood had then been lowered to 10.

**How it showed.** Healthy modems that answer one ping a second alerted on 16 of 100 seeds.

**Cause.** The members' checks compete with each other as well as with the flood, so most could miss with all their 200 pings.

**Fix.** A check has up to 400. No seed of 200 alerts. [Larger floods, and small ones with a stated limit](../probing-limited.md#floods), are still a known issue.

**Test.** `TestOneMemberThatPingsAsFastAsATrainRaisesNoAlert`.

**Cost.** A dead line whose modem was measured as limited alerts about 10 s later, and gets 200 more pings from each member.
