# The real-time audit failed on a starved machine

**Found by** `TestEveryActKeepsThePromises`, at a load of over ten a core.

**How it showed.** Windows and late lists were deferred beside a majority. With 12 busy loops on each core its acts passed, at a median latency of 7 s. With 22 they broke `not-deferred` 156 times, and no other rule.

**Cause.** The test asserted a deadline that its machine could not meet, which is [K23](k23-starved-aggregators.md). Its windows last 0.5 s and each needs a commit, so a queue grows once commits take longer.

**Tried, and undone.** The test measured starvation itself, and excused the rules about time while 10 ms of work took over five times as long.
A second reader found that this also excused needless blindness and missing pages in those seconds, so the test was weaker than before. It is strict again.

**What is left.** It is K23, which `TestKnownIssueStarvedAggregatorsDeferWindows` shows. `TestEveryActKeepsThePromises` can fail at a load of over ten a core.
