# A large incident resolves with its last few lines blind (open)

**Found by** the check of the promises that had been weakened.

**How it shows.** A node's 960 lines fail. 950 recover, and ten have no verdict. The incident resolves, although those ten were last seen faulty.

**Cause.** It is a rule: the last 2% may be modems that were switched off during the outage.

**Tried.** Without the rule, `lab/incidents --seed 7101 --lines 200000 --collectors 1200 day --rho 1` had 48 pages, as before.
Seven of them had resolved within an hour. Now four fired for over 8 hours, and three until the day ended, with their causes long repaired.

**Why no rule is right for both.** A modem that was switched off while faulty, and a line that is still faulty and unmeasured, give the same windows.
A new incident for them would page if they are ten or more, as they are after every storm.

**What holds.** Each window lists them as blind. One that returns with its fault gets an incident at once.

**Test.** `TestKnownIssueALargeIncidentEndsWithItsLastFewLinesBlind`.
