# A report on the list after an edit was refused for the window before

**Found by** a tester (a model), on real processes.

**How it showed.** A JSON reporter was 2 s late, fetched its assignment, and got 425 until the cutoff. A clear fault was lost.

**Cause.** An edit replaces the list in assignments once the window before has its set. That window still takes reports, but only on its own list or an older one.

**Fix.** A report on a later edit's list stands for the lines that both lists have.

**Test.** `TestAReportOnTheLinesAfterAnEditStandsForAnEarlierWindow`.

**Cost.** None.
