# Four bugs that the fixes of doubtful evidence made

**Found by** a tester, with `detect` and `backtest`, within an hour of [those fixes](../doubtful-evidence-weighed.md).

| case | how it showed | cause | fix |
| --- | --- | --- | --- |
| `v3v-decay-that-eases-stops-alerting` | Light that lost 16 dB and regained 3 was blind for 19 hours. | A trip that had turned was blind for the rest of its day. | It is only while it keeps coming back: there, for 1.5 hours. |
| `v3v-first-dip-of-cached-signal-alerts` | All margins that were refreshed every half hour alerted in their first dip. | Each refresh passed for a step. | A swing is allowed all the time since the level last changed. So a signal with no noise at all that dims in steps is blind again, as before. |
| `v3v-call-gauge-on-few-lines-blinds` | Three lines with a call's quality were blind for hours. | One stop among a few lines always looked rare. | A metric that has come and gone is not missed for a day. Under ten lines, one return shows that. Its first stop after a start still blinds. |
| A lead that the tester withdrew | Traffic that ebbed as its polls quickened could stay under its old bounds. | At slow polls a baseline lags far behind. | The bounds take in the last rate. |

**Tests,** each of which fails without its fix: `TestADecayThatEasesAndStaysAlertsAgain`, `TestACachedSignalsFirstDipIsNotTakenForSteps`, `TestAGaugeThatComesAndGoesOnAFewLinesBlindsThemOnlyOnce` and `TestTrafficThatEbbsAsPollsQuickenIsHealthy`.

The scoreboard's unused seeds were run before these. On 52803 with no liars, the gauges' rows at polls of 1 to 15 minutes now have 4.1 false lines, against 8.1 before all the fixes, and miss no more faults. Decays over a day are blind for 0.3% of their time at polls of a minute, and no longer 1.9%.

**Left.** A second tester showed that a decay of 16 dB which regains 8 in 12 hours is still blind for nine (`w3f-easing-decay-goes-blind-for-hours`). The rule that ends a new cycle's alert at its turn causes it. It was [later undone for signals](easing-decay-stops-alerting.md).
