# Tails that the pool has not seen

**Problem.** Sampling put `one-two-spikes` at 32 times its allowance at 1e-9 and `wandering-counts` at 3.2, and small pools were far from
valid on lasting shifts. I worked on seeds 1 to 8 and 13. Figures with no other label are from 23, before and after, at 1e-9 / 1e-12.

## A power law under exponential spikes

The pool's largest scores are the first few of the heavier kind. The fit took them for the end of the lighter kind.

| rule for single values, when the sixth largest score is 9 or more | `one-two-spikes` at 1e-9, 24 pools | `one-spikes`, `one-weibull`, times the oracle's fault |
| --- | --- | --- |
| A power law of index 3 from there, unless the top looks exponential | Invalid in 18, by up to 38 times | 2.2, 4.2 (seed 13) |
| The same, always. Shipped. | At most 0.45 | 65, 69 (seed 13) |

I had hoped that the data would tell the two apart. They do not, so validity on one costs the others their power. `one-two-spikes` went from
15 / 310 to 0.2 / 0.15, and `one-student-4` from 2.0 to 4.8 times the oracle's fault. Index 3 is that noise's own. Variants with index 3 and 4
were valid; one with index 2 fell from as much as 100 times its allowance at 1e-9 to between 1.3 and 4.3, so it is not.
Mostly-zero counts are left out, since by my reckoning the rule would put the demo's DSL errors short of 1e-12.

## Counts whose rate wanders

The check on bursts did fire in old pools, but it went on from a tail of short runs that fell far too fast beyond the data. In young pools
it often did not fire, for want of runs of five. Pairs are plentiful, so they now decide.

| when runs are taken to go on, under a power law of index 8 | result |
| --- | --- |
| Only a floor of index 12, and runs of five sought lower down | Up to 110 at 1e-9 in young pools |
| The largest counts pair up more than chance allows | Valid, but lost probes fell from 100% to 32% clear, and to 0.1% at five samples |
| And the smallest do not | The same for probes, whose bursts lie among strays |
| And middling counts pair up less than the smallest | One young pool of probes passed by chance: 29% clear |
| The same, by three standard errors. Shipped. | No obvious fault lost in 72 runs of `recall` |

It went from 1.2 / 340 to under 0.01, and from 1.0 to 2.2 times the oracle's fault. Of four variants that I tuned on too, three
are still missed in some pools: up to 2.3 at 1e-9, and 80 at 1e-12.

## Shifts in small pools

A pool presumed slight shifts for 96 windows, however few its lines. It now presumes one that it has missed until it has 300,000
windows, as many as a full collector has by then. That is for good on a few lines, so the presumption fades with a change's length. It holds only
under a twentieth of the level. That limit is tuned: the lab's shifts are nearly all under it, and a unit test wants 8% to alert at once.

On 30 lines the three noises with shifts went from 2e5 times their allowance or more at 1e-9 to no case at all. The price is high: there, a clear fault
in `gaussian` needs 55 sigmas at once, not 4.6, and a smaller one waits up to about 250 windows.

## Left as it was

An idle counter's first step and a flag that goes from 0 to 1 are the same samples, and the flag must alert. A lone line's first burst of
lost probes is likewise an obvious fault. `one-cached` and `one-spikes` gave four windows under 1e-9 on seed 23, with and without these changes.
DSL fades of 50 at five samples were 76% clear on seed 23 and 4% on 13, with the earlier code too, so that figure is mostly the seed's.
