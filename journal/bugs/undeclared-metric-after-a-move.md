# A metric that a successor measures lower left a line blind

It was a known issue.

**How it showed.** A hop limit was 20 lower on all lines. The one that nobody else could judge stayed blind.

**Cause.** The other lines only kept it from alerting.

**Fix.** It is healthy if lines that others see well are off by as much.

**Tests.** `TestAnUndeclaredMetricThatASuccessorMeasuresLowerOnAllLinesIsHealthy`.

**Cost.** None is known. The old test had come to show nothing, since a profile now ignores its metric.
