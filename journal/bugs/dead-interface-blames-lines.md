# Collectors whose own interface was down blamed every line

**Found by** the tester of the fixes to probing.

**How it showed.** A committee's interface to its 30 healthy lines went down. All alerted if the collectors then restarted, or if their machine had a default route on another interface.
The first came from [the fix for withdrawn routes](withdrawn-prefix-reads-blind.md). 0.5.0 has the second.

**Cause.** The prober looked at the wrong interface: after a restart at all that still had an address, and with a default route at that one's.

**Fix.** It keeps the name of the interface on which answers last came, in `ping_limits.json`, and blames no line while that is down and nothing answers. An address would not do, since a container gets a new one at each start.
This also ends the known issue of a restart with no route beside an idle interface.

**Test.** `TestLinesWhoseRoutesAreAllWithdrawnLoseTheirProbes`.

**Cost.** One optional field in a removable file. With no route and no saved name, the lines are blind, as in 0.5.0 (`TestLimitAProberThatNeverHadARouteHasNoData`). So they are if the interface is renamed while all are dead.
