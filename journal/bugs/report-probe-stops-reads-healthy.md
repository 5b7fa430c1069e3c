# A line whose pings failed with an error read healthy

Found by a tester of reported problems.

**How it showed.** Only `ping_result_code` was left, and it gave the line a healthy verdict.

**Cause.** A metric that stopped mattered only if it was alerting.

**Fix.** The rule in `detect/verdict_stopped.go`: a line is healthy only while its best sign of life, or one as good, is sent. A result code other than 0 is no good news either.

**Test.** `TestALineIsNotHealthyOnceNothingShowsThatItIsUp`, `TestAProbeThatWasStoppedOnPurposeIsNotAwaitedForGood`.

**Cost.** Whoever switches probing off must `ignore` the probe's metrics, or the lines are blind for a day. The log says so. Other metrics that stop while healthy, such as a signal, still blind no line: a renamed one would blind the fleet.
