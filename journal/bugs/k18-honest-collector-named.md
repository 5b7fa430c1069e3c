# An honest collector could be named a liar (K18, K41)

**Found by** the project's own audit.

**How it showed.** Three ways: a slow poller after the scores started again, a collector cut off from its lines, and one that could not see three separate faults. The reverse is K41: a liar that hides one or two faults, or reports some, is not named.

**Cause.** A new scorer did not know which lines had just been faulty, so the last to see them recover looked like a flooder. In the other cases the honest collector sends the same bytes as a liar would.

**Fix.** A new scorer starts with the lines that alerted in the last 30 windows. The rest cannot be fixed from reports: any rule that names the liar names the honest collector that sends the same ones. Being named changes no alert.

**Tests.** `TestTheLastToSeeARecoveryIsNoFlooderAfterARestart`. Still open: `TestKnownIssueACollectorThatIsCutOffFromItsLinesIsNamedAFlooder` and `TestKnownIssueALiarThatHidesOnlyTwoFaultsIsNotNamed`.

**Cost.** An aggregator reads 30 windows' alerts in a window in which it starts to score a committee.
