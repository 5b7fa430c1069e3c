# A liar and a dead owner hid a clear fault

**Found by** the tester of the core.

**How it showed.** A liar reported to the first owner alone, which then died. Every honest report reached the second owner, and no late alert came.

**Cause.** A view counted as better only if it had more seats. The dead owner's had the liar's, so the honest majority was no larger.

**Fix.** While a list is open, the leader remembers the seats of each view that it has examined. It goes on until one view has every seat that live holders have, and fetches reports that are split between them. A holder merges whenever it has a seat that the leader's view lacks.

**Tests.** `TestADeadOwnersLargerViewHidesNoFault`, with one holder and with two.

**Cost.** A few more merges, in committees that are in doubt.
