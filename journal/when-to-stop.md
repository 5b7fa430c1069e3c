# When to stop waiting, without looking at the reports

## The problem

The rule of [stopping-rule.md](stopping-rule.md) kept a window open while absent reports could make some line a clear fault. The simulator's honest
collectors always agreed, so that never happened. Once 1% of the faults were seen from only some places, the release (341c992) took 10.3 s at the median
under late liars on the standard network. With 1% of reports late and 1% of collectors hung it took 10.4 s, and with 30% lost 10.4 s.
A late liar and a late honest collector look the same, so no rule that waits for doubt can be quick.

Doubt is now named and not awaited: undecided lines, and late alerts. What is left is when to stop, for the sake of weak faults, from the arrivals alone.

## The rules

| rule | stops |
| --- | --- |
| quiet | when the last quarter of the time brought 1% of the reports, or its last three fifths brought 20%; see `window.Arrivals` |
| 2 x 80%, 3 x 80% | at that multiple of the time at which 80% of all seats had reported |
| count 80% | at that time itself |
| wait 0.2 s, 0.5 s | at a fixed time |

`go run ./lab/stopping --seed 21 --windows 60 --stragglers 0.001,0.01,0.1`: 2,000,000 lines, 12,000 collectors, a tenth lying, simulated time, with the wait for a low turnout
still at 0.4 s. Each cell is the p99 wait, the clear faults that came late (of about 70,000), and the weak faults kept of those that the cutoff finds.

| stragglers, dead, liars | quiet | 2 x 80% | 3 x 80% | count 80% | 0.2 s | 0.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1%, 0%, hide first | 0.08 s, 0, 99.4% | 0.04 s, 2, 98.4% | 0.07 s, 0, 99.1% | 0.02 s, 1740, 91.8% | 0.20 s, 0, 99.9% | 0.50 s, 0, 100.0% |
| 1%, 0%, hide first | 0.24 s, 2, 98.7% | 0.21 s, 2, 98.4% | 0.31 s, 0, 99.2% | 0.10 s, 1740, 91.8% | 0.20 s, 2, 98.4% | 0.50 s, 0, 99.6% |
| 1%, 0%, never | 0.26 s, 2, 98.9% | 0.33 s, 0, 99.2% | 0.50 s, 0, 99.6% | 0.17 s, 59, 97.7% | 0.20 s, 2, 98.4% | 0.50 s, 0, 99.6% |
| 1%, 0%, flood last | 0.26 s, 2, 96.4% | 0.33 s, 0, 96.8% | 0.50 s, 0, 97.2% | 0.17 s, 59, 95.2% | 0.20 s, 2, 96.0% | 0.50 s, 0, 97.2% |
| 10%, 0%, never | 0.69 s, 108, 97.1% | 1.55 s, 0, 99.3% | 2.33 s, 0, 99.7% | 0.78 s, 59, 97.7% | 0.20 s, 71404, 0.0% | 0.50 s, 1087, 93.5% |
| 0.1%, 30%, never | 0.40 s, 185, 99.6% | 10.00 s, 0, 100.0% | 10.00 s, 0, 100.0% | 10.00 s, 0, 100.0% | 0.20 s, 648, 98.4% | 0.50 s, 135, 99.7% |
| 1%, 30%, never | 0.40 s, 2684, 94.4% | 10.00 s, 0, 100.0% | 10.00 s, 0, 100.0% | 10.00 s, 0, 100.0% | 0.20 s, 8564, 82.2% | 0.50 s, 1926, 96.0% |
| 10%, 30%, never | 0.69 s, 15184, 69.1% | 10.00 s, 0, 100.0% | 10.00 s, 0, 100.0% | 10.00 s, 0, 100.0% | 0.20 s, 63343, 0.0% | 0.50 s, 27527, 47.7% |

## The choice

Quiet. A multiple of the 80% time is as good on a healthy fleet, and better for weak faults on a slow one, but 80% never comes when 30% are dead.
A fixed wait is long for a quick fleet and finds nothing in a slow one. The quiet rule counts against what has come and not against what should,
so it needs no list of who is alive. That let us delete the roster of gone collectors and the record of who is usually punctual.

Its price shows where a fleet is both slow and a third dead: many lines then have just enough verdicts, and a third of the weak faults is lost.
Floods that come just before the cutoff push real but weak faults over the line, so "weak faults kept" is 96% there under any rule that does not wait for liars.

## Wrong guesses

- We first had only the 20% clause. After a sharp rush it waits 2.5 times as long as the rush took, which on separate machines was 190 ms for a rush that ended at 80.
  With the 1% clause, owners stopped at 85 to 120 ms. Liars can defeat that clause by trickling, and then the other applies.
- A rule for each committee by itself (a multiple of the time of its eleventh report) needs no turnout, and liars cannot move a median far. By arithmetic it needs a multiple of 4,
  and the slowest of 571 committees then sets the window's time. We did not build it.
- A process that has stalled sees the clock before it sees the reports that queued meanwhile, and takes that for quiet. The rule goes by the step before the last.
- In a storm a fifth of the reports were dropped by the aggregator's link and came 230 ms later, after a real pause. No stopping rule can tell that from a dead fifth.
  [storms.md](storms.md) removed the drops.
