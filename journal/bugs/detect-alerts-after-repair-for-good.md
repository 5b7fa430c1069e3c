# A fault read as healthy, and its repair alerted for good

Found by the tester of the collector's test.

**How it showed.** `lost_probes` rose from 0 to 6 for 30 s with no alert. Its return to 0 alerted for good.

**Cause.** The name meant nothing, so the gauge was taken for a count of use. That may rise by 10, and the baseline jumped. It may fall only by a tenth.

**Fix.** Rule 4 of [the rules for baselines](../detection-baseline-rules.md): a level that the baseline has left in a jump stays healthy. `lost_probes` and `timeouts` are now names of errors.

**Test.** `TestALineThatIsBackAtItsOldLevelIsHealthy`, `TestLostProbesAreErrors`.

**Cost.** A rise of under 10 in a count of which nothing is known, such as `queue_depth`, is still no fault.
