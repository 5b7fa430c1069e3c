# `quorvet alerts` showed none of the alerts of an open list

**Found.** By a test of readers, on real processes. After an outage, with one committee still away, it printed "0 alerts", and `--late` failed after 15 s. Every other view had the alerts.

**Cause.** It read only final lists, and a missed one can stay open for five minutes.

**Fix.** It prints what the list has so far. `--late` still fails afterwards, so that no script takes a part for the whole.

**Test.** `TestAlertsShowsWhatAnOpenListHas`.
