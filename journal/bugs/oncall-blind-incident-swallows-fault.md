# A blind incident swallowed a dead node

**Found by** the tester of on-call work.

**How it showed.** With a third of the lines blind, a node died. Its lines joined the blind incident, and nobody was paged.

**Cause.** An open incident that held a quarter of its place took every cluster there, whatever its kind and age.

**Fix.** Two rules. A faulty line is never part of a blind incident, and one that alerts leaves it at once. And a cluster that would page by itself joins a critical incident only within 30 windows of that one's page, or if it is the same lines coming back (`wouldHide`). The second also covers an old storm, and a new cut amid old blindness.

**Tests.** `TestAFaultAmidBlindnessPagesAsAFault`, `TestACutAmidOldBlindnessPages`, and the seeded `TestLinesThatWouldPageByThemselvesPageWhateverElseIsOpen`.

**Cost.** A cut that first blinds some lines of a port and later makes others alert is two incidents. An outage that is still spreading after 5 minutes pages again.
