# Four of seven aggregators froze, and a window took 5.7 s (K47)

**Found by** the project's own audit and notes.

**How it showed.** Seed 630080.

**Cause.** Too few reports reached a live aggregator until [their collectors' links failed](k36-no-other-aggregator-by-the-cutoff.md).

**Fix.** That bug's. The seed's slowest window now takes 1.75 s.

**Tests.** `TestAReportDoesNotWaitForSilentLinksToFail`.

**Cost.** None of its own.
