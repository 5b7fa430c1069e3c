# A relay that left the table had its devices polled for good

This is report-dropped-relay-keeps-targets.

**Found by** a tester.

**How it showed.** Its `/targets` kept its last nodes.

**Cause.** The cluster refused it, which looked like an outage.

**Fix.** It is given a duty with no nodes. It logs that, and `/readyz` answers 503.

**Test.** `TestARelayThatLeavesTheTableHasNoTargets`.

**Cost.** None.
