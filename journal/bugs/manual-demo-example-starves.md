# An example in the demo's help found almost no faults on two cores

Found by the tester of the manual.

**How it showed.** `quorvet demo --windows 200 --window 200ms --attack flood` found 7.5% and 1.6% of its clear faults in two runs. Nearly every line was blind, and no fault read healthy.

**Cause.** Two cores cannot run the collectors' test on 20,000 lines five times a second.

**Fix.** The example has `--source p-values`.

**Test.** None, since it depends on the machine's speed. By hand, the new example found all 2,754 clear faults on the same cores.

**Cost.** None. A starved demo still does not say why its score is poor.
