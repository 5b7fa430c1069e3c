# Noisy traffic that stopped in a move or a gap was taken to have drifted to zero

Found by the developer of the lines, while following [another lead](idle-traffic-stops-unseen.md).

**How it showed.** On real processes, three lines' traffic stopped while their collectors lost their disks. It varied by a quarter from poll to poll.
Two were blind for 14 windows, then read healthy, and alerted for good after the repair. A unit test showed the same after a gap in the polls.

**Cause.** After a move or a gap, a baseline may catch up with a level that is within the reach of its slow noise. That reach can be the whole level.
A dead reading was refused only if the series was already alerting.

**Fix.** It is always refused. All three lines then alerted, two of them after 47 blind windows, and were healthy after the repair.

**Test.** `TestNoLevelHasDriftedToZero`.

**Cost.** None known.
