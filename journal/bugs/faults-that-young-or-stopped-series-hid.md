# Four faults that read healthy, and a failed query that alerted

**Found by** earlier testers and a review of the limits. Four had tests as known issues, which are now ordinary ones.

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| A flag that fell after its 40th poll read healthy for good, if another line's had fallen in its warm-up. | A constant was kept from learning a new value only for 40 windows. | It is for 360, as long as it counts as young. | None was seen. |
| A counter's flood or fall was learnt if it began as the polls quickened. | Its baseline is learnt afresh then, since its noise changes. | Its healthy rates are kept. A baseline outside them is blind until the rate is back or the line is accepted. | The fault is blind, and only after 20 polls. |
| A fault in an untagged row that missed its window read healthy. | The other row's sample had been tested, and was not compared. | It is compared with the series' last. | A row that is over a poll late, and misses its window, is still overlooked. |
| An undeclared gauge stopped, and its line read healthy on its link. | It may come and go, as the quality of a call does. | It is missed after three polls, if nine tenths of the lines that had it still do. | A stop on more lines is still overlooked. |
| A failed query alerted if each word of a state had a series. | The 0 under the healthy word counted by itself. | In a polled set that has a series for `unknown`, only the word that is 1 counts. | If such a poller leaves out the true word's series, the line is blind and does not alert. |

**Tests,** in that order: `TestAYoungFlagDoesNotLearnItsFaultFromAnotherLinesEarlyFall`, `TestAFaultThatBeginsAsPollsQuickenIsNotLearnt`, `TestAFaultInAnUntaggedRowThatMissesItsWindowIsNotHealthy`, `TestAnUndeclaredGaugeThatStopsOnOneLineIsMissed` and `TestAFailedQueryIsBlindIfEachWordHasASeries`.

One row of `TestALineIsNotHealthyOnceNothingShowsThatItIsUp` wanted a line healthy after its temperature had stopped. Its samples are now in `TestAProbeStandsInForAnUndeclaredGaugeOnlyIfThatStopsEverywhere`. A second reader accepted that.

**Wrong guess.** The counter's first fix bounded only errors, which are never learnt afresh. Its test passed on the old code, which gave that away.
