# A corrected silence was confirmed, and not made

Found by the tester of the clients.

**How it showed.** Work that was brought forward by four minutes got the old silence back, and paged.

**Cause.** Times within five minutes of each other counted as a repeat, also when they were stated.

**Fix.** Stated times are part of [a request's identity](core-resent-silence-doubles.md), and are compared exactly.

**Test.** `TestASilenceIsKnownByWhatWasStated`.

**Cost.** None.
