# Missed clear faults and three delays did not show again (K50, K52)

**Found by** the project's own runs on many machines.

**How they showed.** With the real test, 44 clear faults were missed in calm windows, and 0.14% of each storm. A late alert took 10 s with the leader frozen,
a storm with the leader killed took 2.5 s, and with 20 million lines the slowest windows fell between failures.

**Cause.** Unknown. A late alert of 10 s fits a report that was asked for only at the cutoff, when its holder had frozen. Each report now has a second copy.

**What was run.** The same kind of demo on one machine: 40,000 lines, 120 collectors with the real test, lingering liars, a tenth lost now and then, storms on every line, and 28 frozen leaders.
It found all 203,820 clear faults in 200 windows. Two windows took over 0.9 s, at 2.0 and 1.0 s, and were not traced.
Two runs of a tester's load, one with only paused, cut and killed aggregators, timed 83 late alerts. The slowest took 0.49 s.

**Fix.** None. Those sizes were not run again.
