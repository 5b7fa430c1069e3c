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
during the crash then read healthy. So baselines are saved every 30 windows again, which left about one short crash in four.

A silence of 144 windows removed every miss, with no false alert from a daily cycle. But traffic that is back at an earlier level after a shorter, real silence then alerts for good.

The fix counts the windows that have had samples since the save, in 8 bytes that are written in place every 10 s or more, with no sync.
After a restart, they are taken off the first gap of each series that was not silent at the save. A gauge that fell by 30% after 26 lost windows read healthy in all 60 that followed.
It now alerts by the seventh, as without a crash. The time of the collector's last window would not do: a feed that had stopped before the crash then gave a lasting false alert.

Two cases are left. A power cut can lose the last counts, which then pass for silence as before.
And a line that alone fell silent after the save leaves the same files as one that was fed until the crash. If it is back at an earlier level, both now alert, where both read healthy.
That is the safer answer, but it is a known issue: a count for each series would tell them apart.

**Identities were compared as pointers** where a delta sum is joined to its series. That was found by reading, and no run showed it. `TestASummedTotalGoesOnUnderACopyOfItsIdentity` does.
