# Damaged baselines kept a collector down (K27)

Found by the project's own audit and notes.

**How it showed.** The collector stopped, and did not start until someone removed the file.

**Cause.** It was feared that learning afresh would take present faults for normal. But new lines are in doubt, and inherit their baselines.

**Fix.** The file is kept as `baselines.damaged`, and the collector starts as on an empty disk. A file of an unknown version still stops it.

**Test.** The end of `TestAFaultSurvivesARestart`.

**Cost.** None.
