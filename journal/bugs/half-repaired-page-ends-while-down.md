# A page ended though its repaired half had failed again

A random model of the promises about pages found it.

**How it showed.** Eight lines on each of two ports were cut, and their node paged. One port was repaired for 90 s, and failed again. Its lines got a ticket, and after 5 minutes the page ended with all 16 down.

**Cause.** A page with little left takes no lines back. When it is taken apart, only the lines that it still has are counted.

**Fix.** It first counts the lines that it has had, and that are down again in tickets or wait for those. If it is far from its end with them, it takes them and goes on.

**Test.** `TestAPageDoesNotEndWhileItsLinesAreBackInTickets` (seeded).

**Cost.** Those lines have a ticket of their own until then, which merges into the page. Under ten of them do not end an acknowledgement.
