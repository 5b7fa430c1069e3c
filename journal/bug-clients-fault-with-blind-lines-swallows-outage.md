# An outage among a fault's blind lines paged nobody

**Found by** the tester of the clients.

**How it showed.** A port died, and the node's other lines lost their samples and joined its incident, which was acknowledged. Twelve minutes later the samples were back, and another port was dead. Nobody was paged.

**Cause.** `split` passed over every line that was blind before its first alert, as its fault could be an old one that was out of sight.

**Fix.** That excuse holds only in an incident whose lines have all been faulty. In one that took in lines that were only blind, such faults are split off and page, as those of a `blind` incident do.

**Test.** `TestAnOutageAmongTheBlindLinesOfAFaultPages`, at three rates of polls. All 12 cases failed before.

**Cost.** The tracker remembers 32 windows of each line. So if such an incident's faulty lines are blind for longer, they page once more when they are seen again.
