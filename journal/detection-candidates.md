# Choosing the collector's test

**Problem.** A lone alert is decided near p = 1e-9, where no collector has data. The test has to extrapolate, be right about it on
ugly noise, and still hear faults.

[detection-second-pass.md](detection-second-pass.md) has what changed since; the `shipped` figures here are of the first release.

**Options.** Four are runnable in lab/detectors. Each cell is the worst share of p <= t over t, for t from 1e-3 to 1e-7 (valid is at
most 1), and then the least fault that reaches 1e-12, over an oracle's. The commands are `calibrate --windows 1500` and
`sensitivity`, with `--seed 9 --test NAME`, on 3,500 lines.

| noise | shipped | robust-z | dspot | pooled-mean |
| --- | --- | --- | --- | --- |
| gaussian | <0.01 / 1.7 | 93 / 1.2 | 1e4 / 0.61 | 0.37 / 2.4 |
| student-2 | <0.01 / 1.6 | 1300 / 0.68 | 3e4 / 25 | 0.54 / 1e5 |
| spikes | 0.19 / 1.8 | 280 / 0.84 | 5900 / 720 | 0.5 / 9e7 |
| correlated-0.9 | 0.19 / 1.6 | 160 / 1.1 | 1e4 / 0.6 | 0.36 / 2.5 |
| daily-and-drift | <0.01 / 1.8 | 110 / 1.7 | 1e4 / 0.61 | 0.34 / 2.5 |
| bursty-counts | 0.038 / 6.9 | 5e4 / 0.06 | 9500 / 0.94 | 1200 / never |
| quantised | <0.01 / 2.6 | 8e5 / 0.4 | 1e4 / 0.58 | 0.37 / 2.4 |
| one-student-4 | 0.14 / 1.2 | 2e4 / 0.01 | 8000 / 0.02 | 0.49 / 1.4 |

| | shipped | robust-z | dspot | pooled-mean |
| --- | --- | --- | --- | --- |
| share of a core, 3,500 lines of 5 metrics | 0.21% | 0.56% | 0.08% | 0.04% |
| live heap, MiB | 10 | 78 | 6 | 2.3 |

`robust-z` is invalid even on Gaussian noise, because a line's MAD is an estimate. `dspot` has a few dozen peaks a line, and often
fits a tail with an end, past which p is 0. `pooled-mean` shows that pooling buys validity, and that a mean is the wrong summary:
spikes give it a tail so heavy that no fault is heard.

**Why the shipped one looks as it does.**

- Low order statistics, not the median. A fault moves every sample, so the best evidence is that even the good ones are bad.
- The Pareto fit is on z(z + 1.5), not on z. On that scale Gaussian noise is exponential and Student's t is Pareto, so one family
  serves both. The plain power law of `pooled-mean` needs 2.35 times the oracle's fault on Gaussian noise; this needs 1.67.
- A margin of 4, not 2. I raised it after the first quiet nights, at a cost of a few percent in fault size on light tails.

**What went wrong on the way.**

- I expected maximum likelihood to be the safe part. Given mild noise and a handful of far bursts, it read the gap between them as
  a very heavy tail, and no fault of any size reached 1e-12 on rare counts. Hill's estimate on the very top scores now caps the fit,
  and so does a fixed power law where the check on bursts stands behind it.
- In a young pool the same thing made the check on bursts deaf: 979 of 36,000 obvious fault-windows stayed above 1e-10 just after
  warm-up. Capping that tail too, and asking for more spikes before trusting a ratio, left 271.
- The unit tests found a lasting fault turning blind after about 290 windows, when its p-value underflowed to 0.
- I first aimed for 1e-12 on every obvious fault just after warm-up, at five samples a window too. The test does not reach that, and
  the unit test now asks for 1e-12 in the demo's mode and 1e-10 with all metrics, at ten samples. docs/detection.md has the rest.

**What I gave up.** Twice the oracle's fault is missed on 19 of 33 noises. For counts and constants the oracle trusts things that
cannot be learned, such as that ten errors in a row never happen, and I chose validity. A steep daily cycle would need a trend term,
which would also absorb ramps faster; I did not try it. The test is far from tight at moderate p (often a hundredth of its allowance
at 1e-3), which costs some weak faults.
