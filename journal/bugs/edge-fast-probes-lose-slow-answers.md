# Quick probes made a slow line a dead one

Found by the tester of the collector.

**How it showed.** With `--probe-every 500ms`, a line that answers in 0.6 s lost every probe.

**Cause.** The interval was also the timeout.

**Fix.** The timeout is always a second.

**Test.** `TestAProbeHasASecondHoweverOftenTheyAreSent`.

**On the way.** `TestRealTargets` then saw losses two seconds after the collector's own link went down. The kernel is up to a second late in saying so, and a check had passed meanwhile. The prober now looks at the link again before it calls such probes lost.

**Cost.** With quick probes, samples come up to a second later than they did.
