# An outage hid a storm from a leader's judgement of itself

**Found by** a review of the code. It was not seen in a run.

**How it would show.** A leader gives up its lead if its set is overdue, but waits a minute if another has just done so in a storm. After an outage of a minute, the last minute's records had no alerts. So overloaded leaders would each get 27 s at the large size, and resign in turn.

**Cause.** Three places worked out in their own ways whether there was a storm, and this one counted the outage's empty windows.

**Fix.** One state, the [strain](../../internal/aggregator/strain.go), serves all three. Its minute counts only windows that have a set, back to the horizon.

**Test.** `TestAStormCountsForAMinuteOfSetsWhateverOutageComesBetween`. It tests the new rule, and has no form that runs on the old code.

**Cost.** A voter reads up to seven records once for each window, or up to a horizon's after an outage.
