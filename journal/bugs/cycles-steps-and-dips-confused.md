# Steps passed for a cycle, and cycles for faults

**Found by** a tester with `backtest`, a review of the limits, and the scoreboard's seed 52803.

| how it showed | cause | fix |
| --- | --- | --- |
| A port lost 9 dB in six steps on its first day, and paged as "without data" for up to 9 hours before it alerted. | Its smoothed level moved as slowly as a first swing's. | A signal that has made most of its way in steps is in no swing. It now alerts at its fourth or fifth step. |
| A new daily cycle alerted for 5.9 or 7.6 hours after its height. | A trip that had alerted did so until it was home. | One with no step is blind once it is back by a tolerance and a tenth of its depth. That takes 1 and 2.6 hours. |
| A dip of 14 dB alerted on its second night, at polls of 15 minutes. | It moved by over two tolerances between polls, which passed for a step. | A swing may move by half of the way that it has gone, too. |

**Cost.** On the scoreboard, DSL margins that decay over a day are blind for 1.9% of their fault at polls of a minute, against 0.2%. No more were missed.

**What failed.** With no allowance for the nightly dip, its end looked like a decay's turn, and that share was 14.6%.

**Left.** Until its turn is clear, a new cycle has the samples of a decay, and alerts. Its two tests are still known issues, and now bound that time.

**Tests.** `TestASignalThatDimsInStepsOnItsFirstDayAlerts` and `TestADeepDipIsLearntFromPollsOfAQuarterOfAnHour` fail without the fixes.
