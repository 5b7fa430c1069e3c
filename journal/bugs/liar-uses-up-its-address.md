# A liar kept the collectors at its address from reconnecting (K32)

**Found by** the project's own audit.

**How it showed.** On real processes, two loops of failed handshakes ran from the address of three collectors, and the aggregator was restarted. After 25 s, at most one had a link, in 3 of 3 runs.
Holding 8,192 silent connections did the same in a test.

**Cause.** Until its handshake had ended, a caller was known only by its address. In a full house, the newcomer from the busiest address was the one turned away.

**Fix.** If the address is out of credit, the listener looks for a session ticket in the hello. A collector whose ticket opens has a credit of its own. Tickets outlast an aggregator's restart.
In a full house, a connection that has sent no hello or request for 0.25 s makes way. One that waits for its turn does not, so a fleet's rush loses no work.
In the same runs, all three were then back within 0.4 s.

**Test.** `TestALiarCannotKeepItsNeighboursFromReconnecting`, `TestIdleConnectionsMakeWayForANeighbour` and `FuzzOfferedTicket`.

**Still open.** A caller with no ticket has only its address: `TestKnownIssueALiarDelaysTheFirstConnectionsFromItsAddress`. A signature in the hello would cost about as much to check as the handshake that it guards.
A pass in each collector's folder would be cheap to check. It needs a new shared key and new folders for the whole fleet, and was not built.
No fix is complete. Before the key exchange, the listener sees an address and a hello. A program that reports in JSON has a stock TLS client, whose hello the liar can copy byte for byte.
So any bound on handshakes gives it only its share of the attempts, and without a bound the liar stalls the windows.
Keeping tickets on the collector's disk would cover restarts alone. It was not built: a collector dials at once wherever it has a ticket, so this changes a whole fleet's start.

**Cost.** One more decryption for a hello from a noisy address. A liar has 16 failed handshakes for its ticket, besides those of its address.
