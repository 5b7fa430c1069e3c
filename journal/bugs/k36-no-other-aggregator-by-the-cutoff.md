# A collector found no other aggregator by the cutoff (K36)

**Found by** the project's own audit and notes.

**How it showed.** A collector was cut off from most aggregators, and its clear fault stayed undecided (seed 10206).

**Cause.** It dialled others only once its three links had failed, which takes 5 s.

**Fix.** If nothing has come on any link 1.5 s after a report, it dials others at once. It keeps the old links, which may be only slow. A large fleet takes turns, so that an overloaded cluster is not sent every handshake together. The audit now owes such a report sent within 7 s, where it was 3 s.

**Tests.** `TestAReportDoesNotWaitForSilentLinksToFail`, `TestOwnersThatWereOnlySlowAreKept`.

**What is left.** A report sent in the last 2 s or so may not arrive by the cutoff. The leader cannot know that a collector is cut off from aggregators that it hears itself.

**Cost.** Up to two more handshakes for each collector, when all its owners stall.
