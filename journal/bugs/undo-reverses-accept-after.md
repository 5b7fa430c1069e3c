# An undone config took back what `accept_after` had accepted

**Found by** a tester, on real processes. 0.5.0 does not have it.

**How it showed.** A metric was given a `limit`. A line's level then fell, and `accept_after` took it. When the limit was removed, the line alerted for that long again.

**Cause.** An undone config brings back the level that was noted at its change. Only an operator's acceptance dropped such notes.

**Fix.** A note no longer counts once `accept_after` has moved its series' baseline. A metric that is ignored meanwhile loses its series, and so that knowledge.
That [hid a second fall](undo-misses-a-fall-after-accept-after.md), so a tighter tolerance is an exception.

**Test.** `TestAnUndoneConfigDoesNotTakeBackWhatAcceptAfterHasAccepted`.

**Cost.** Eight bytes for each noted level.
