# The first page that found Alertmanager away rang late, even if acknowledged

**Found by** a tester of the paging fixes.

**Cause.** It began before any request had failed, so it was not marked as unsent. It then fired again, so that its end would reach the pager.

**Fix.** It is unsent if every post of it found no connection, or got a 502 or 503. One that timed out may have arrived, and still fires again.

**Test.** `TestTheFirstPageThatFindsAlertmanagerAwayIsDroppedOnceAcknowledged`.
