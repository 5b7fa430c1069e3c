# An outage's backlog

## The problem

An aggregator holds 256 KiB of undecided reports for a collector: 36 windows of a storm on 3,500 lines. It refused the
rest with 429. The collector sent every refused report again at each status, and each attempt cost 9 of the 64 units that a link
regains in a window. So the link filled with repeats, and new reports queued behind them.

Reading the two sides together suggested this, and `TestAStormDuringAnOutageLosesNoReport` in `internal/aggregator/ingest` confirmed it. After an
outage of 80 windows in a full storm, and 10 more windows, 47 of the 90 had no report by their cutoff, whether the link had stayed up or
was new. That included 10 and 6 of the windows after the outage.

## Options

| option | outcome |
| --- | --- |
| An allowance that covers the horizon | Not built: 90 of the largest reports from 7,200 collectors are 9 GB. |
| No charge for refused or repeated reports | Not built: liars could then send large frames without limit. |
| After a 429, retry one report at each status | Not built: a status does not say which frames it covers, so a retry can seem to have worked. |
| The collector sends only what fits, and asks for a status while it holds more back. A new report is free. | Chosen. No report was lost, after outages of 80 and 400 windows. |

A free report adds at most one a window to what a liar can send. The aggregator now frees an allowance as soon as it is needed, since
a status can tell of a decision before the next sweep.

## Committing it

An audit on a machine at a load of 80 to 175 (seed 122467) found 40 windows deferred although a majority was connected for all of their 15 s. After an outage the
oldest window waits a cutoff for reports that may be sent again. Only then did the 50 or 60 behind it commit, each by two trips through the log, at 8 to 12 windows a
second. Those that had closed after the outage queued last, and were up to 9 s late. Starvation set the rate, but a distant voter or a slow disk would do the same.

| option | trips for 50 late windows and 20 timely ones | outcome |
| --- | --- | --- |
| One entry at a time | 140 | The fault. |
| A shorter wait after an outage | 140 | Not built: it would hide clear faults whose reports are on their way. |
| A new command that holds many sets | 2 | Not built: it needs every aggregator upgraded, so the slow way would have to stay too. |
| The same entries, sent without waiting | about 22 | Chosen. A label must wait for its set's commit only while it can still say `published`, and then it travels with the next set. |

The price is that `latency_ms` of a window that was already late counts to its proposal. The next audit, at a load of 140 to 230, deferred no such window in 1,494 faults.
