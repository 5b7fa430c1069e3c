# When to stop waiting for reports

## The problem

Some report is always late, and a liar can make sure of it. Waiting for the 10 s cutoff finds the most and is slow in
every window. Stopping early cannot raise the false discovery rate, but it can lose faults, and a clear one must never be lost.

## What was compared

    go run ./lab/stopping --seed 12

2,000,000 lines, 12,000 collectors of which 10% lie, 21 a line, rho 0.9, 200 windows a cell, 273,013 clear faults.
Honest delays are Pareto with index 1.5, scaled so that 1%, 5% or 10% exceed 0.8 s. Time is simulated: the network, the
merge and the commit cost nothing, so these are waits and not latencies. The content rule is the leader's own
`gather.Tally`. Losses are measured against what waiting for the cutoff finds in the same window.

Liars who answer first, with p=1:

| rule | p99 wait at 1% / 5% / 10% stragglers | clear faults lost | weak faults kept |
| --- | --- | --- | --- |
| content | 0.50 / 0.76 / 1.18 s | 0 / 0 / 0 | 99.6 / 97.5 / 95.2% |
| wait the grace | 0.50 s | 0 / 107 / 4,476 | 99.6 / 97.5 / 92.1% |
| wait 3 s | 3 s | 0 / 0 / 0 | 100 / 99.9 / 99.8% |
| 80% of reports | 0.10 / 0.30 / 0.48 s | 7,005 in each | 90.3% |
| 90% of reports | 0.17 / 0.49 / 0.77 s | 166 in each | 97.1 / 97.1 / 97.2% |

Liars who never answer:

| rule | p99 wait | clear faults lost | weak faults kept |
| --- | --- | --- | --- |
| content | 0.50 / 0.84 / 1.32 s | 0 / 0 / 0 | 99.6 / 97.5 / 97.3% |
| wait the grace | 0.50 s | 0 / 107 / 4,476 | 99.6 / 97.5 / 92.1% |
| wait 3 s | 3 s | 0 / 0 / 0 | 100 / 99.9 / 99.8% |
| 80% of reports | 0.17 / 0.49 / 0.77 s | 165 in each | 97.1 / 97.1 / 97.2% |
| 90% of reports | 10 s | 0 | 100% |

The content rule against floods:

| liars | p99 wait | windows over 1 s | clear faults lost | weak faults kept |
| --- | --- | --- | --- | --- |
| flood first | 0.50 / 0.84 / 1.32 s | 0 / 0.5 / 5% | 0 / 0 / 0 | 99.7 / 98.4 / 97.1% |
| flood 0.1 s before the cutoff | 0.50 / 0.84 / 1.32 s | 0 / 0.5 / 5% | 0 / 0 / 0 | 96.4 / 94.4 / 94.2% |

An earlier run on seed 11, with a grace of 0.7 s and before a small change to the calibrator, gave the same picture.
There a 0.7 s wait lost 2 clear faults at 1% stragglers and the 3 s wait lost 2 at 10%, so the zeros of the fixed waits
above are luck. The content rule lost none, and took over 1 s in up to 9% of windows at 10% stragglers.

## What failed

- A count of reports has no good setting. Liars who answer first fill it, and liars who stay silent make it unreachable.
  At 90% it loses clear faults to the first kind and waits for the cutoff under the second.
- A fixed wait is either short and loses clear faults, or long for every window.
- The aim was to keep 98% of weak faults at 1% stragglers. The content rule misses it in one cell, at 96.4%, when liars
  flood just before the cutoff. The lost alerts exist only because the floods push real but weak faults over the line:
  waiting 3 s keeps 96.8%. Getting them would mean waiting for liars, so the rule stays as it is.

## The choice

The content rule. Besides a 3 s wait, it is the only one that lost no clear fault in any cell, and at 1% and 5% stragglers
its median wait is the grace. That is also its price: one silent collector makes every window wait so long.

The same command, with `gather.Grace` changed, against liars who answer first with p=1:

| grace | weak faults kept at 1% / 5% / 10% stragglers |
| --- | --- |
| 0.35 s | 99.3 / 95.8 / 95.1% |
| **0.5 s** | 99.6 / 97.5 / 95.2% |
| 0.7 s | 99.8 / 98.6 / 96.9% |

We began at 0.7 s, and chose 0.5 s because it takes 0.2 s off every window that has a silent collector.

## Cutting the grace short

Among 12,000 collectors some are always slow or silent, so in practice every window waited the whole grace, and the grace was most of the
latency. It is there only for weak faults. The content rule guards the clear ones whenever we stop.

A count of reports failed above because liars decide what the count is out of. Counting only the collectors that were punctual in one of the last three
windows takes that from them: a silent one drops out of the count, and one that comes and goes can at worst bring back the whole grace, which the
`fickle` attack does. We stop at 99% of them, provided no committee lacks more than a tenth, so that one slow site does not lose its weak faults.

`go run ./lab/stopping --seed 13`, with liars who answer first with p=1, and 299,724 clear faults of which neither rule lost any:

| stragglers | whole grace: p50 / p99 wait, weak faults kept | cut short |
| --- | --- | --- |
| 0.1% | 0.50 / 0.50 s, 100.0% | 0.18 / 0.44 s, 99.8% |
| 1% | 0.50 / 0.50 s, 99.6% | 0.50 / 0.50 s, 99.6% |
| 5% | 0.50 / 0.80 s, 97.7% | 0.50 / 0.80 s, 97.7% |

So it gains nothing on a network with 1% stragglers, and 0.3 s on a better one, for 0.2% of the weak faults. The lab keeps the other as `content, whole grace`.
