# Winning back the power that safety costs

## The problem

At 2,000 faults and ρ 0.9, the starting rule needs faults 0.85σ larger than plain BH on honest data does. The aim was 0.6, or 0.4
if possible, with no other cell worse by more than 0.2, and with the proof, the lone clear fault and its large e-value all kept.
Most of the 0.85 is the calibrator: it spreads one unit of mass over 17 natural logs of p, and any one window uses about one.

## The options

`go run ./lab/rules price`, seed 2, at ρ 0.9. I tuned on other seeds. Standard errors are at most 0.01.

| faults | 1 | 20 | 200 | 2,000 | 200,000 |
| --- | --- | --- | --- | --- | --- |
| flat (the starting rule) | 0.69 | 0.72 | 0.78 | 0.85 | 1.08 |
| flat down to 1e-12, to open incidents | 0.73 | 0.77 | 0.82 | 0.90 | 1.15 |
| flat, closed | 0.71 | 0.73 | 0.73 | 0.79 | 1.01 |
| half on a decade | 0.81 | 0.84 | 0.80 | 0.63 | 1.27 |
| focused, not closed | 0.81 | 0.85 | 0.85 | 0.59 | 1.28 |
| **focused and closed (shipped)** | 0.84 | 0.86 | 0.80 | **0.54** | 1.20 |
| focused, at a random level | 0.65 | 0.67 | 0.57 | 0.49 | 1.07 |

Three changes make up the default.

1. **A step for clear faults.** Running 1/p down to 1e-12 costs 0.05σ everywhere. One step at 1e-12 gives the same e-value for 4.5% of the mass.
   The loss is that p = 1e-11 now earns no more than p = 7e-11, so such a fault opens an incident by lasting, or with its neighbours.
2. **Focus.** Half of the rest sits where a window with 0.1% of its lines faulty needs it.
3. **Closure with slack.** Closed e-BH by itself gained nothing outside storms, because almost all of two million e-values are 0. It
   gains once every line gets a constant 1/8 as part of its e-value. That lets strong alerts carry a few near misses: 0.05σ at 2,000 faults
   and 0.08 at 200,000, for 0.03 on a lone fault. Unchecked, it would pad every large set with lines that have almost no evidence, so an alert must
   still reach half of the plain threshold. Allowing a quarter or a hundredth gained nothing more.

## Why not 0.4

From `go run ./lab/rules frontier`, with closure. The loss is the largest over 18 sizes and 3 correlations, so that tuning cannot hide
between the five sizes above.

| focus | 0 | 0.3 | 0.4 | **0.5** | 0.6 | 0.75 | 0.9 | 1 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| price at 2,000 | 0.79 | 0.62 | 0.57 | **0.53** | 0.50 | 0.46 | 0.42 | 0.40 |
| largest loss | 0.04 | 0.10 | 0.13 | **0.16** | 0.21 | 0.31 | 0.53 | 2.11 |

0.4 takes all of the mass, and ruins smaller windows. A throwaway search over seven shape parameters (CMA-ES) found the same form, one
narrow band on an even one, and 0.51 at a loss of 0.17. I believe, without a proof, that no symmetric, deterministic rule that is safe under
any dependence does much better: every such rule is a closure of e-values, and those come from averaging one calibrator.

This is a trade, not a free gain. Windows with 500 to 10,000 faults are better off. Those with under 200, or over 20,000, pay up to 0.16σ.
`Params.FocusedBands` builds any point of the table, and an epoch can hold it.

## What I rejected

- **A random level** (e-BH at α/U) is the cheapest safe rule in the table, while U is secret. Liars who knew U took it to 9.1%. Worse, the
  same reports would give different alerts on each try, so alerts would flap and `decide` could not repeat the cluster.
- **Learning the focus from earlier windows.** I did not build it. Let noise and faults repeat exactly from window to window, which our
  assumptions allow. A rule tuned on the last window is then tuned on this one, and picks the size of set at which the noise happens to be
  bunched. That is the move that breaks n × median with BH. Any learner that is safe there is no better than a fixed rule.
- **Boosting** needs to know the noise's joint distribution, or gains only by rounding e-values to thresholds. Rounding matters only
  for sets of a few lines, and I did not measure it.

## Wrong guesses

- My first focus band was nearly a step, which was best in the target cell (0.51). It found none of 2,000 faults of 5σ under independent noise.
  Widening it to a factor of three cost 0.03, finds 60% of those, and gains 0.15 at 500 faults.
- I assumed that one shape would scale to every inventory. With 200 lines it lost 0.25σ at 5 faults, and gained next to nothing. Focus and slack
  now fade out under 20,000 lines, and the loss there is 0.01.
