# A node that went dark behind a small acknowledged fault never paged

**Found by** a tester of paging, with a real Alertmanager.

**How it showed.** 188 lines without data stayed a warning, beside a fault of 12.

**Cause.** A blind incident waited for its place's fault whatever their sizes, and for good.

**Fix.** It waits only if they began together and the fault has a quarter of the lines. Even then its outage ends the fault's acknowledgement.

**Test.** `TestANodeThatGoesDarkJustAfterASmallFaultHasItsOwnPage`.

**Cost.** A cut that leaves most lines blind and ten faulty pages twice.
