# A liar kept the collectors at its address from reconnecting (K32)

**Found by** the project's own audit.

**How it showed.** On real processes, two loops of failed handshakes ran from the address of three collectors, and the aggregator was restarted. After 25 s, at most one had a link, in 3 of 3 runs.
Holding 8,192 silent connections did the same in a test.

**Cause.** Until its handshake had ended, a caller was known only by its address. In a full house, the newcomer from the busiest address was the one turned away.

**Fix.** If the address is out of credit, the listener looks for a session ticket in the hello. A collector whose ticket opens has a credit of its own. Tickets outlast an aggregator's restart.
In a full house, a connection that has sent no hello or request for 0.25 s makes way. One that waits for its turn does not, so a fleet's rush loses no work.
In the same runs, all three were then back within 0.4 s.

**Test.** `TestALiarCannotKeepItsNeighboursFromReconnecting`, `TestIdleConnectionsMakeWayForANeighbour` and `FuzzOfferedTicket`.

**First connections.** A caller with no ticket still had only its address, and got in under 5 times of 10. A signature in the hello would cost about as much to check as the handshake that it guards.
A pass costs one MAC. We first thought that it needed a new secret and new folders. But its key can follow from the authority's, and both fit on a line of `key.pem`, which a renewal copies anyway.
The token key would have done too, but a `rekey` would then end every pass. With a pass, a new collector gets in 10 times of 10: `TestALiarCannotDelayTheFirstConnectionsFromItsAddress`.
A thief of an aggregator's folder can make passes, so an address has only 256 such credits, which regain 128 handshakes a second in all. So one neighbour in 256 shares a given liar's credit at a given aggregator.
A liar that can read its neighbours' traffic can use up their passes' credit, as it can their tickets'.

**The limit.** Before the key exchange, the listener sees an address and a hello. Take an honest stock TLS client with no pass, and a liar at its address that sends the same hello. The input is identical, and only the first should be served.
So any bound on handshakes gives it only its share of the attempts, and without a bound the liar stalls the windows. The bound is the safer answer: `TestLimitACallerWithoutAPassSharesTheCreditOfItsAddress`.
Keeping tickets on the collector's disk would cover restarts alone. It was not built: a collector dials at once wherever it has a ticket, so this changes a whole fleet's start.

**Cost.** One more decryption for a hello from a noisy address. A liar has 16 failed handshakes for its ticket, besides those of its address.
