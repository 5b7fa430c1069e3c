# Beside a dead committee, followers got every late alert a horizon late

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** With 1 s windows, `alerts --follow --late` printed the clear faults of other committees after 309 s. 0.5.0 took 10 s.

**Cause.** Every list now waits for the dead committee, and followers read only lists that had ended.

**Fix.** `FollowLateAlerts`, which the command uses, yields the new alerts of open lists. They came within 13 s. Readers of `N/late` and `FollowLate` still wait for the end.

**Test.** `TestFollowingPrintsLateAlertsBeforeTheirListEnds`.

**Cost.** A follower reads each open list every 10 s, so an alert that is added later can take that much longer. In JSON, a window can have several objects.
