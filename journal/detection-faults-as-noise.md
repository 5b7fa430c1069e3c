# What the pools may learn

**Problem.** The tail of the scores is learned from the collector's own lines, and some of those lines are faulty. If a fault is
learned, the next has to be larger. If nothing surprising is learned, a real but rare kind of noise alerts for ever.

**How we knew.** The first version kept out only what its pool found surprising (p under 0.1/N). In the demo, with 4 to 10 faulty
lines among 2,500, obvious faults started at 1e-15 and were at 1e-3 within 60 windows; 60% of them stayed clear. Small faults were
not surprising, were learned, and moved the edge out for bigger ones. I had expected the surprise threshold to hold by itself.

| rule | result |
| --- | --- |
| Learn everything (`pooled-mean` in the lab) | On the RIPE traces it finds nothing at 1e-6, because the labelled changes are its tail. |
| Learn nothing that alarms (`dspot`) | A line that moves once is in alarm for good: 60% of the time on the same traces. |
| Keep out what is surprising; learn brief surprises cut down to the edge | The creep above. |
| Judge an episode when it ends: learn it if it was brief or died away | 1,419 of 1,437 obvious faults clear in the demo's case. Shipped. |

The last works because noise and faults differ in shape. Correlated noise decays, and its size goes with its length, so it must be
learned whole. Bursts stop abruptly, but their size does not depend on their length, so the brief ones teach it. What is left,
large, lasting and flat, is what an engineer calls a fault.

**The price** (since reduced: see [detection-second-pass.md](detection-second-pass.md)) is the `long-bursts` noise: a rise of 10 sigmas that lasts 50 s on average is called a fault, whoever says it is
harmless. No test can both ignore it and find the demo's faults, which look the same.

## Bursts that nobody has seen yet

The first quiet night (140,000 lines) had a false alert in 10 of 200 windows, and 140 times too many p-values under 1e-9. Nearly
all were round-trip lines on which a full buffer lasted a whole window. That happens about once in 20,000 windows, so a young pool
had not seen it. I had a guard for this: the chance of one high sample, times the chance that the next is high too, and so on. It
failed because lone spikes outnumber bursts, which made high samples look independent.

| change | windows with a false alert | least clear fault on `spikes`, against the oracle |
| --- | --- | --- |
| pairs only | 10 of 200 | 1.97 |
| also go on from half a window, at the rate at which a third led to a half | 0 of 200 | 7.4 |
| the same, with rates under a tenth taken as independent spikes | 0 of 200 (280,000 lines) | 2.03 |

## Counters

Telling counters from gauges by rises and falls went wrong three ways. A burst that happened to rise made a count into a counter,
and the way back took its baseline from the middle of the burst. Votes from single rises let a storm on a constant gauge outvote
its own alerts (found by reading, then tested). An idle counter that was reset twice became a gauge, and 0.5% of windows alerted.
The case that remains is in docs/detection.md: one step on a series that has never moved is either kind.
