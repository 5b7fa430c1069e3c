# A token could hold any number of connections

**Found by** the author of the limits on a token's requests, by reading.

**How it showed.** One reader's token could fill an aggregator's memory and open files with idle connections, and leave no room for collectors. It was not run on separate processes.

**Cause.** A connection that had shown a valid token left the count of unauthenticated callers, and entered no other.

**Fix.** It now counts against that token, or for a session against its person. Past 5,000, or half the open files, a new one closes the longest idle.
The first limit was 1,024. In a run with about 1,500 busy readers on one token, 505 then lost their connections, since each is idle between two requests.

**Test.** `TestATokenWithTooManyConnectionsClosesItsOwn`.

**Cost.** Over 5,000 readers that share a token and seldom ask make more handshakes.
