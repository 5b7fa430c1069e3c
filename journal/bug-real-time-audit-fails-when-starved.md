# The real-time audit failed on a starved machine

**Found by** `TestEveryActKeepsThePromises`, at a load of over ten a core.

**How it showed.** Windows and late lists were deferred beside a majority. With 12 busy loops on each core its acts passed, at a median latency of 7 s. With 22 they broke `not-deferred` 156 times, and no other rule.

**Cause.** The test asserted a deadline that its machine could not meet, which is [K23](bug-k23-starved-aggregators.md). Its windows last 0.5 s and each needs a commit, so a queue grows once commits take longer.

**Fix.** The test measures starvation itself: four times a second it does 10 ms of work. Any two seconds in which that took over five times as long go into the record as a fault, like slow disks.
The rules about time hold at all other times, and those about answers hold throughout. The runs in simulated time, and the `audit` commands, excuse no starvation.

**Tests.** That one, and `TestEachBreachIsNamed` for the rule about readers.

**Cost.** On a starved machine the test says little about time. Its report then counts the fault `starved`.
