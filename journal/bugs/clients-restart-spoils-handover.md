# After a restart, a move lost the baselines of lines that were off

Found by a second tester of the clients and connectors.

**How it showed.** A metric was dropped, and the collectors restarted. A line that was off during a later move came back 20 dB down, and read healthy.

**Cause.** A start marked each silent series as departed, so the other baselines were handed over as spares. An heir took no spare for a line that was only blind.

**Fix.** A start marks nothing, since a gap no longer makes a level normal. An heir takes every baseline that it lacks.

**Test.** `TestARestartMakesNoFaultOfAMetricThatHasStopped` and `TestAnHeirOfALineThatIsOffTakesEveryBaseline`.

**Cost.** None.
