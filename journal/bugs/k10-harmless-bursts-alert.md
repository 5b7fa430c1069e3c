# Harmless long bursts raised false alerts (K10)

Found by the project's own trials.

**How it showed.** Seven stories, such as a motor's errors and a download's delay, were invalid with no config.

**Cause.** The stated law had no burst longer than a quarter of a second.

**Fix.** [Spells](../detection-spells-and-tails.md) are now part of what is healthy.

**Test.** `TestNoStoryGivesTooManySmallPValues`, `TestAModerateRiseAlertsOnlyWhenItOutlastsASpell`.

**Cost.** A lasting rise that looks like a spell alerts after 12 minutes, and is blind from 40 s on. Until it has outlasted a spell it gives the same samples. `TestKnownIssueAModerateRiseWaitsToOutlastASpell` shows it.
