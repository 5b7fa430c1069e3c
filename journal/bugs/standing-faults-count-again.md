# An honest collector was named for hiding faults that it had already answered for

**Found by** the simulated audit (seed 9117, in one run of two), and traced in its record.

**How it showed.** Three lines had standing faults that most of a committee of seven could see, and one member could not. It reported every other fault, four of them in five minutes, and was named as a hider.

**Cause.** Hiding takes three separate faults with no new one reported in between. A new report emptied the list of passed faults. So in the next window the same standing ones were counted again, all at once. An edit of the committee's lines emptied it too.

**Fix.** A report of a new fault answers for all the faults that stand at that moment, and the list follows an edit.

**Test.** `TestStandingFaultsDoNotCountAgainAfterANewOneIsReported` fails without it. The seed then passed six runs of six.

**Cost.** None seen. `lab/incidents --seed 52 --lines 100000 --collectors 600 suspects --watch 30` names 48 and 50 of 60 liars that hide only faults, before and after.

**What is a limit.** A collector that alone reaches three lines, in a committee with no other fault, sends what a hider sends: `TestLimitACollectorThatAloneReachesItsCommitteesOnlyFaultsIsNamedAHider`. Its next report of a new fault clears it.
