# On a slow path, four posts at once kept timing out

**Found by** a tester (`page-four-posts-time-out-on-slow-path`). It came with [the waves](../a-storms-way-to-its-pages.md), and was never released.

**How it showed.** At 3.2 s for 256 alerts, delivery failed every 27 s. New pages took a median of 10 s, against 3 s before the waves.

**Cause.** One good round brought back four posts at once, which shared the path and each had 10 s.

**Fix.** Posts go one at a time for as long as a batch takes over a second. A round then repeats fewer alerts, so that it still gets to list them.
New alerts then go without repeats, and a round of repeats begins with one batch, which shows how slow the path is.

**Test.** `TestNewPagesWaitForOnePostAtMostOnASlowPath`.

**Cost.** One more round trip for a round of repeats. A storm on a path that has only just slowed can still time out once.
