# Faults that are missed, lapse or linger (K15 to K17, W26, W27, W29)

Found by the project's own trials, and the review of weakened tests. Most are still open.

| fault | state | why | test |
| --- | --- | --- | --- |
| A line that was dark when added | Fixed | It is blind until it has light. | `TestALineThatWasDarkWhenAddedIsBlindAndItsRepairNoFault` |
| A decay with no tolerance | [Fixed](bug-w26-decay-is-followed.md) | | `TestADecayWithNoToleranceIsNotFollowed` |
| Bursty counts whose scales differ 10,000 times | Found in 7 windows, not 1 | A small line's fault begins like a large line's burst. | `TestHealthyPValuesAreValid` |
| A gauge that has only ever risen | Open | An idle counter that is reset gives the same samples. [Fewer are taken for counters](bug-detect-two-rising-lines-deafen-a-gauge.md): `onts` alerts in 54% of its faults' windows, not 2%. | `TestKnownIssueAGaugeThatHasOnlyRisenFallsUnseen` |
| A rise where noise is as large as the level | Open | A household's download gives the same samples. | `TestKnownIssueARiseOfAnErraticMetricIsMissed` |
| A fault in a line's first windows | Open | A line that settles after it is switched on gives the same samples. | `TestKnownIssueAFaultInTheWarmUpBecomesTheBaseline` |
| An outage of three slow polls | Open | A healthy line that loses 1% does that once in a million polls, which is twice a minute in a fleet of 2 million. | `TestKnownIssueAShortOutageAtSlowPollsIsMissed` |
| A step of three times the noise, at one sample a window | Open, and not tried | Slow noise looks the same for a long time, but not for ever. | `TestKnownIssueASmallStepAtOneSampleAWindowIsMissed` |
| A fall after short outages of a third of the lines | Open, and not tried | Those were too short to alert, and so were learnt. It is clear at its tenth poll. | `TestKnownIssueShortOutagesOfOtherLinesDelayAFault` |
| Loss in long bursts lapses, and partial loss lingers | Open | A pause and a repair are the same samples until the next loss, so curing one worsens the other. | `TestKnownIssueLossInLongBurstsReadsHealthyBetweenThem`, `TestKnownIssueAnAlertForPartialLossOutlastsItsRepair` |

The tests that allow a fault two windows, or a repair one (W29), were left as they are. A count needs its samples.
