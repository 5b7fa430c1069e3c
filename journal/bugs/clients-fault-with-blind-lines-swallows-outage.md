# An outage among a fault's blind lines paged nobody

**Found by** the tester of the clients.

**How it showed.** A port died, and the node's other lines lost their samples and joined its incident, which was acknowledged. Twelve minutes later the samples were back, and another port was dead. Nobody was paged.

**Cause.** `split` passed over every line that was blind before its first alert, as its fault could be an old one that was out of sight.

**Fix.** Each fault stores the lines that it took in as blind, and for whose faults it has not paged. Those have no such excuse: their faults are split off and page, as those of a `blind` incident do. Nor are they a fault's own lines when it flaps.

**What failed.** The first fix stored nothing, and asked only whether the incident had had any blind line. The tester of the fixes showed that its faulty lines then paged again after a gap of 32 windows in their samples.
That tester also found the flap that swallowed a port which had only been blind.

**Tests.** `TestAnOutageAmongTheBlindLinesOfAFaultPages`, whose 12 cases all failed before. `TestAnOutageWithBlindLinesPagesNoMoreAfterAGapInItsSamples`, `TestAFlapHidesNoOutageOfLinesThatWereOnlyBlind` and `TestANewLeaderKnowsWhichLinesWereOnlyBlind`.

**Cost.** One more set of lines for such an incident, in the log whenever it changes. Incidents from before the upgrade have none.
