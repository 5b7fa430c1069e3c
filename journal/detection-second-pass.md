# Closing the first release's gaps in the test

**Problem.** The first release (c10db51, where it still runs) was invalid on two noises and on the quiet night at 1e-9, missed obvious
faults just after warm-up, and needed over twice the oracle's fault on 17 of 33 noises (seed 13). I printed every term of the p-value
for each false alarm and each miss, and worked on whichever term decided it. Seeds 1 to 7 and 11 were for that; the figures in
docs/detection.md were then from 13 and 14, and the noises in `unseen.go` had changed nothing.

## Bursts that hide among spikes

Eight of the night's nine least healthy p-values were runs of eight or nine lost probes. The guard went on from windows with three
high samples to windows with five, but scattered strays also make three, and with no five seen it had nothing to go on from.

| guard | result |
| --- | --- |
| Counts of high samples (first release) | 3 in 4e8 at 1e-9; `hidden-bursts` 7 times its allowance at 1e-7 in young pools |
| Runs in a row, going on from three | The night was clean, but a rise among spikes got 6e-8 where a unit test asks 1e-12 |
| The same, at most 2.8 times as sticky as pairs unless runs of five say otherwise | 12 near misses under 1e-9 before the margins in part of a night, all full buffers |
| The same, reading that evidence at three heights, not one | None in 8e8; `hidden-bursts` 0.19. Shipped. |

The 2.8 is tuned: the lost probes need about that much, and the unit test with spikes allows no more.

## Shifts that last

A harmless shift of 10 sigmas for five windows, and a fault of 10 sigmas that is mended after five windows, are the same samples. A test
that is valid on the first at 1e-4 a window cannot give the second 1e-12. So some definition has to part them. I chose size against the
line's level: under a tenth of it, a flat change that went away by itself is counted in a table of its own, which can only raise
the p-values of other such changes. A collapse, a loss or a dead line is never that small. The baseline still freezes, so a slight fault
that stays alerts when it has outlasted the shifts. `long-bursts` went from 310 times its allowance to 0.46.

- Teaching the shifts to the tails was the first release's creep again, so I did not build it.
- Counting any episode that the tails refuse made `correlated-0.99` 20 times deafer than the oracle. It takes a flat top and a sudden end.
- A new pool finds everything surprising, which did the same to `queue`. Its first ten windows do not count.
- Waiting for two shifts to end left `varied-shifts` at 23 times its allowance, all near the start. A new pool now presumes them.

A small pool still fails: 30 lines meet their first shift after some 300 windows. Presuming shifts until then would have left small
collectors deaf to slight faults for hours or days.

## Idle counters

I expected the 82 to be the known ambiguity of a first step. It was one line, reset six times by chance, which became a gauge and then
alerted for ever. A fall from rest, among counters, is now a reset. The ambiguity is real only among few lines, where it remains.

## Deafness

| change | what it bought, in times the oracle's fault (seed 13) |
| --- | --- |
| A second view, the level that every sample reached | `changing-variance` 3.5 to 1.9, `error-counter` 6.2 to 2.4, `bursty-counts` 6.9 to 3.4 |
| A gap between entering and leaving "mostly zero" | `some-counts` 11.5 to 1.5: lines had been teaching one pool with the other's scale |
| A baseline that speeds up when its errors are alike | `steep-daily` 19 to 3.6, `correlated-0.99` 1.6 to 1.2 |
| A ceiling for exponential tails | `one-spikes` 2.9 to 2.2; errors at one sample a window, 0 to 99.9% clear |
| A class's pool is used only if it differs from the whole | Steadier fits, and fewer of them |

The rows were not measured apart. Misses fell from 17 to 12 of those 33. A trend term would have done better on `steep-daily`, but by
my reckoning it gives a score of 13 wherever such a line stops climbing, so I did not build it.

Halving the margin took `correlated-student-4` under the oracle's fault, which means invalid. The cause was a stickiness estimated from
windows that are not independent. Widening that and the heavy shapes fixed it, and cost `one-student-4`, now 1.3 to 3.8 by seed.

**What got worse.** `nearly-constant` went from 19 to 29, for the sake of cached gauges, which it resembles. DSL fades of 50 at five
samples a window fell from 93% to 4% clear. At 1e-6 the RIPE traces give 0 events and 4 other alarms, where they gave 3 and 11; one
version on the way gave 8 and 8, so I read little into either.

## What it cost in faint faults

None of the lab's tables showed this, since they ask when a fault becomes clear. The fleet on real machines did: 15% of its weak faults alerted, where 56% had.
On the demo, with the same seed for each build:

| build | 200 windows, seed 23 | 1,200 windows, seed 24 |
| --- | --- | --- |
| c10db51 | 51% | 60% |
| After the first rework | 13% | |
| After the guards on unseen tails | 8% | 9% |

So it does not wear off with history. We kept both changes, because the old test gave p-values up to 310 times too small and the bound on false alerts rests on them.
[detection-faint-faults.md](detection-faint-faults.md) has the cause.
