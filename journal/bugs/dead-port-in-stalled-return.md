# At slow polls, a small port that died in a storm's stalled return paged nobody

**Found by** the developer of pages, while measuring [an earlier fix](revived-storm-swallows-port.md).

**How it showed.** A node of 240 lines was recovering, and 45 scattered faults brought its incident back. A port of 12 then died, one line a window. Nobody was paged.

**Cause.** One line a window looks like a draw from the whole node, so the storm took most of the port. The rest were too few to page.

**Fix.** The ports are looked at again if the return stalls, with under a third of the storm back (`splitDeadPorts`).
A port gets its own incident if three quarters of it, and enough to page, failed after the relapse's first window.

**Tests.** `TestASmallPortThatDiesOnSlowPollsDoesNotVanishInItsNodesRelapse`, and `TestAPortThatIsLeftOfARelapseDoesNotPage` for the other side.
Of 200 draws at polls 6 to 30 windows apart, 80 paged nobody, and now none does. Whole and scattered relapses paged again in 2 of 200 draws each, as before. On real processes the port now pages.

**Still open.** The scattered faults could explain a smaller share of a port: `TestKnownIssuePartOfAPortThatFailsOnSlowPollsCanVanishInItsNodesRelapse`. For 16 lines of 48, 5 of 200 draws paged nobody.

**Cost.** The followed lines are gone through once more, in up to 60 windows of such a relapse. That was not timed.
