# A second Prometheus replica hid partial loss

Found by the tester of the clients.

**How it showed.** Two replicas pinged 15 lines that lost 20%. Four never alerted. With one replica, all did.

**Cause.** A lost probe's sample comes a timeout late. Its series was then overdue, so the other replica's answer took its place, and the loss was dropped as a standby's.

**Fix.** An answer replaces an overdue probe only a whole poll later, and the last verdict stands meanwhile. A loss still replaces it at once.

**Test.** `TestAReplicasAnswerDoesNotReplaceALostProbe`, `TestAProbesChangeOfReplicaCostsNoVerdict`.

**Cost.** When a poller stops, one of its standby's answers goes untested.
