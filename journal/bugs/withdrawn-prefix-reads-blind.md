# With no route to any of a committee's lines, none alerted

**Found by** the tester of collectors.

**How it showed.** Thirty lines died, and the route to their prefix was withdrawn. All were blind for good, and the log blamed the collector's own network.

**Cause.** The prober found its own link by asking for the route to the last line that answered. That route was gone too.

**Fix.** Every 5 s it notes which of its own addresses leads to a line that answers. With no route, it looks at the interface with that address, and then asks whether the voters can be reached.
It [keeps that interface's name](dead-interface-blames-lines.md) across restarts.

**Test.** `TestLinesWhoseRoutesAreAllWithdrawnLoseTheirProbes`, on real sockets. `TestALineWithNoRouteLosesItsProbes` had asserted the bug.

**Cost.** One route lookup in 5 s. A collector that alone loses its route blames its lines for about two minutes, as for any lost path.
