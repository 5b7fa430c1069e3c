# Two rising lines made a steady gauge deaf on all

Found by a second tester of the operator's tools.

**How it showed.** Two of 200 lines retrained upwards three times. Another's fall to zero then read as healthy.

**Cause.** Constant series count as neither kind, so two that climbed made all of them counters.

**Fix.** Without a counter's name it takes a tenth of the lines, or a fiftieth if two have risen eleven times. The log then names the metric.

**Test.** `TestTwoLinesThatRiseMakeNoCounterOfTheRest`.

**Cost.** An idle counter with an unknown name, among few busy ones, is a gauge until it has risen three times.
