# Two lost probes read as a gross delay

Found by the tester of the connectors' specifications.

**How it showed.** The timeouts opened an incident if they came under a prefix, or in another window than their `probe_success`.

**Cause.** The two were paired only by exact names, and within one window.

**Fix.** They are paired by their endings. A series remembers which of its last seconds had a 0. A duration that comes first waits for its success, until 10 s past its window.

**Test.** `TestAProbesMetricsArePairedAcrossAClose`.

**Cost.** A duration that comes first counts a window later. Each duration is looked up at each forecast.
