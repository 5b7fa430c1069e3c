# A past outage did not page if a few of its lines were still down

**Found by** a tester, on real processes. 0.5.0 has it too.

**How it showed.** Sixteen lines of a port failed in an outage of the cluster, and eight were repaired in it. That made two warnings, and no page.

**Cause.** The incident that is found afterwards counted only lines that had no other incident.

**Fix.** It also counts that window's faults which have had only a young warning, if it takes both to make a page.

**Test.** `TestAPastOutagePagesOnceHoweverManyOfItsLinesAreStillDown`.

**Cost.** Those lines are listed in both incidents.
