# Seeds do not make a simulated cluster repeat

**Problem.** A test that fails once in simulated time cannot be run again as it went. A tester proposed a generator for each connection, and seeds for the product's own draws.

One test of five aggregators and five collectors was run 40 times in each build, on one thread. Its sorted log was compared, with the cluster's id left out.

| build | different logs | first leader served after |
| --- | --- | --- |
| A generator for each end of each connection, seeded by its route and its number | 40 | 569 to 640 ms |
| The same, with each voter's draws seeded too | 38 | 568 to 652 ms |

So the runs have parted by the first election, before any collector has drawn anything. Go's `synctest` fires timers of the same instant in a random order, on purpose, and `select` and maps are random too. None takes a seed. That order decides which messages share a write, and so each later delay.

**Neither change was kept,** and collectors' draws were not seeded. They would add settings to the product, and print a seed that repeats nothing.

**What works** is to read the failed run's log for what was unusual, and to force that in a patched build. [That traced a failure](bugs/first-page-test-assumed-its-leader.md) of one run in 500.
