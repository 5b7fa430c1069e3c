# --warm-up did not shorten a change at slow polls

Found by a second tester of the operator's tools.

**How it showed.** With `--warm-up 1s` a replacement took 22 polls.

**Cause.** The wait for the committee's slowest polls had no bound.

**Fix.** With a warm-up under the default, it is bounded by 50 warm-ups, like the wait for lines that are being learnt.

**Test.** `TestAShortWarmUpBoundsTheWaitForSlowPolls`.

**Cost.** As before, an operator who shortens it may lose a fault that begins on a slow metric just after the move.
