# A token could hold any number of connections

**Found by** the author of the limits on a token's requests, by reading.

**How it showed.** One reader's token could fill an aggregator's memory and open files with idle connections, and leave no room for collectors. It was not run on separate processes.

**Cause.** A connection that had shown a valid token left the count of unauthenticated callers, and entered no other.

**Fix.** It now counts against that token, or for a session against its person. Past 1,024, a new one closes the longest idle. Past 5,120 it closes the oldest, busy or not.
To close every idle one past the limit would be simpler. But thousands of followers can share a token, and all are idle for a moment after each window.

**Test.** `TestATokenHoldsFewIdleConnectionsAndClosesOnlyItsOwn`.

**Cost.** Over 1,024 readers that share a token and seldom ask make more handshakes.
