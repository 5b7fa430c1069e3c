# A decay with no stated tolerance was followed (W26)

Found by the review of weakened tests, and the code reviewer.

**How it showed.** A level of 100 that lost 3 a minute alerted only at 43. One that took 2.5 hours to reach 10 never did.

**Cause.** The baseline followed any slow change, and learnt its own lag as noise.

**Fix.** Where most lines hold still, the level may lead its anchor by one guessed tolerance, and a lead teaches no noise. The two now alert at 80 and 70.

**Test.** `TestADecayWithNoToleranceIsNotFollowed`.

**Cost.** `audit/trial` has no more false alerts. 341c992 was quicker on the first: it had no default tolerance.
