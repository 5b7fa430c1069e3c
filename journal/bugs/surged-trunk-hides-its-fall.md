# A trunk that had once surged read healthy at a tenth of its traffic

**Found by** the project's own tests, as a known issue.

**How it showed.** After a surge and a fall to a tenth, 100 of 100 windows read healthy.

**Cause.** One surge made a line a household, which is tested only for a stop.

**Fix, in part.** A line remembers the steady level that it had before its first surge. A sudden fall to under a third of that leaves it blind until it is back, or is accepted. A lone household gives the same samples, so it cannot alert.

**What failed.** The rule was also built for collectors where 3% of the lines surge. It found the trunk there. But when 30 households' keepalives fell from 150 to 40 bytes a second, 19,134 of 30,000 healthy verdicts were blind, where none had been. So that case is **open**.

**Tests.** `TestAFallOfATrunkThatOnceSurgedIsNotHealthy`, `TestATrunkThatOnceSurgedIsHealthyAsItsEveningEnds`, `TestKnownIssueATrunkThatSurgedAmongHouseholdsIsTestedOnlyForAStop`.

**Cost.** A lone household whose steady keepalives fall so far is blind between its sessions, until it is accepted. The level is saved, but does not go with a line that moves. See also [the trial's figures](../last-attempts-at-detection.md).
