# Leaders that were cut off in turn left lines undecided

**Found by** the tester of the core.

**How it showed.** Each leader was cut off for 1.5 s at a close, with windows of 2 s. Some sets came quickly, with 30% to 40% of their lines undecided, although the reports were at working aggregators.

**Cause.** We ran 44 such windows on 4fb5333, and two had the symptom. In both, the new leader was the one that had been cut off a window before. Its log's connections had recovered. Those that carry notes were probably still backing off, which made it [a deaf leader](core-deaf-leader-drops-weak-faults.md).

**Fix.** That bug's. The same run then had none in 44.

**Tests.** `TestANewLeaderWhoseNotesLagLosesNoWeakFault`.

**Cost.** None of its own.
