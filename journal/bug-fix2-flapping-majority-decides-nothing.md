# A majority that comes and goes decides nothing (open)

Found by a second tester of the fixes.

**How it showed.** With one collector dead, spells of 8 s between outages committed no set. A clear fault came 5 minutes late, and none was lost.

**Cause.** A backlog now waits a whole cutoff for every report, and each outage starts that wait again.

**Fix.** None yet. The wait should add up over outages and leaders. The rule stays, since the one before lost faults.

**Test.** `TestKnownIssueAMajorityThatComesAndGoesDecidesNothingWhileACollectorIsDead`.

**Cost.** None.
