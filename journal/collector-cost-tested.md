# A test of the cheaper collector

Packed series, reused buffers, the JSON transcoder and the resting prober should change no answer. A tester who wrote none of them checked that.

| What was run | Result |
| --- | --- |
| `detect` before and after, on 1.6 million new rows, with windows of 10 s and 1 m. They had levels from 1e-300 to 1e26, counters near 2^53 and 2^64, drifts, gaps and faint faults. | 1 of 428,000 verdicts differs: 0.52 became 1. |
| `Take` before and after, with replicas, siblings, renumbering, late samples and restarts | All 160,000 verdicts are the same, with and without forecasts. If `Learn` is left to be called by others, 46 p-values differ, but no verdict turns. |
| Three real collectors with eight writers each, over Influx, remote write and both forms of OTLP. All were killed just after the warm-up, as faults began, and during them. | Each of the 24 faults alerted again, after a few blind windows, and ended within two windows of its repair. No other line alerted. |
| The same, from the baselines of 0.4.0 | The faults of the 40 lines that it had been fed alerted. It takes no OTLP, so the other lines warmed up during their faults, which is a known limit. |
| Three probing collectors before and after, on 3,000 addresses, of which 50 died and 50 lost 40% | Both found all the dead lines in about 30 s, and all the lossy ones in about 80 s, with no false alert. |

## What it found

**A crash can hide a fault.** After 24 windows of silence, any level that a line has had is healthy. Windows that a crash has lost look like such a silence.
Saving calm baselines every 120 windows would have made that so for about four crashes in five. With a daily cycle, a fifth of the lines whose traffic halved
during the crash then read healthy. So baselines are saved every 30 windows again, and about one short crash in four is left as a known issue.

A silence of 144 windows removed every miss, with no false alert from a daily cycle. But traffic that is back at an earlier level after a shorter, real silence then alerts for good.
A fix needs the time at which the collector was last alive, so that only its downtime counts as silence.

**Identities were compared as pointers** where a delta sum is joined to its series. That was found by reading, and no run showed it.
