# A line that had lost its signal when it was added stayed blind

**Found by** a tester, by hand (H13).

**How it showed.** An ONU in loss of signal was blind for good, since "it has never worked".

**Cause.** A link that has never been up is taken for an unused port.

**Fix.** The equipment's word for a loss of signal shows that the line has worked. Only a line's first collectors take it so: later ones cannot tell it from one that was accepted.

**Test.** `TestALineThatHasLostItsSignalAlertsFromItsFirstPollsUnlessOthersHadItAsUnused`.

**Cost.** A new OLT's abandoned ONUs get tickets, and may page, until they are accepted. Lines that are already blind for this stay so.
