# A cluster that died just after an acknowledged outage paged nobody

**Found by** the tester of the clients.

**How it showed.** An outage was acknowledged, and was recovering. Then most aggregators died. The silence ran out as designed, but no page came.

**Cause.** All outages had the same labels. Alertmanager had notified those, and the end of a silence does not make it notify again.

**Fix.** If an acknowledged outage was live within a minute of the last window, the watchdog's alert has that window as its label `page`. The silence covers it too while a leader renews that.

**Test.** `TestAStallAfterAnAcknowledgedOutagePagesAgain`.

**Cost.** Such a stall can notify twice, if aggregators know of different last windows, or the leader's own alert follows.
