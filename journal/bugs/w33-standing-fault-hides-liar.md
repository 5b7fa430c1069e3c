# A liar that reported one standing fault was never named for hiding others (W33)

Found by the review of weakened tests.

**How it showed.** It hid six faults in a row and was not named. With no standing fault on its committee, it was.

**Cause.** Any fault that a collector reported started the count of its misses anew, in every window.

**Fix.** Only a fault that it reports for the first time does. While it reports only old ones, a miss counts if the earlier ones are over, and never on a line that it has itself reported.

**Test.** `TestALiarThatReportsAStandingFaultIsNamedForHidingOthers`.

**Cost.** A bit for each line and seat. `lab/incidents --seed 52 --lines 100000 --collectors 600 suspects --watch 1000 --committees 6` names the same liars before and after, and no honest collector.

**Still open.** One that hides ever more faults, none of which ends, sends the reports of the honest collector in `TestThoseWhoCanReachALineThatMostCannotAreNotHiders`, whose peers' path gets worse.
So does one that hides only one or two. Any rule that names them names that collector. Being named changes no alert.
