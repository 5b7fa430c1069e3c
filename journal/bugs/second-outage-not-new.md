# An honest collector was named a hider, although it had reported new faults meanwhile

**Found by** the tester of pages. [An earlier fix](w33-standing-fault-hides-liar.md) had caused it.

**How it showed.** Three times it could reach a line that the others could not. In between, it reported new outages of a line that had failed before.

**Cause.** A line that it had once reported was never forgotten, so no later fault of that line was new.

**Fix.** A line is forgotten once it has been well for 30 windows and two polls, or at most twice that.

**Test.** `TestALinesSecondOutageIsANewFaultToReport`.

**Cost.** A bit for each line and seat.
