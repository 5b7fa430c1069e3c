# A port's light was not kept as a line's is

Testers found these. A line has a level that was seen well, which is saved, kept through an outage, and ended only by a repair that was seen. A port had part of that.

| case | how it showed | cause |
| --- | --- | --- |
| report-port-comes-back-worse | A port was spliced after half an hour with 1.2 dB less, and got no ticket. | Any pause of over 5 minutes began its levels afresh. |
| K35 | A collector that was down as the light fell, or crashed just after, never found it. | Only falls were saved, and not levels. |
| use-repaired-port-gets-degraded-ticket | At polls of 5 minutes, a repaired port got a new ticket. | Its alert stood until the second good poll, and its lines' until the first. The tracker bridges only 4 minutes. |
| vs-watts-partial-repair-ends-ticket | In watts, regaining 3 dB of 4 ended the ticket. | A step was counted in the tolerance of the level that it left, so steps did not add up. |

**Fix.**

- A pool's levels are kept through any pause that its lines share, and are saved, so a restart is one more pause. The least step grows with the pause: by its root for random drift, and in proportion for drift that follows the day. Over longer than the pool has been watched, nothing is known of the drift.
- A fall that its readings have not shown for a minute is in doubt, as a blind line is. It does not alert, and the collector does not vouch for its repair, so an open ticket stays. `backtest` now asks that too.
- Steps are added up as logarithms where the tolerance is a share of the level. Finding one is unchanged.
- An acceptance begins the levels afresh, or a kept level would find the accepted step later.

| option | why it lost |
| --- | --- |
| The usual threshold after any pause | A poller's outage pauses every port at once, and an hour's drift passes for a step. |
| A longer bridge in the tracker | It would have to know each poll's length, and would delay the ticket of a port that is only partly repaired. |
| Measure a rise as the fall that would undo it | Regaining 9 dB of 10 still ended the ticket. |

**Tests.** `TestAPortsLevelIsKeptThroughRandomPauses`, `TestAPortThatDriftsThroughAPauseIsNotFound`, `TestAFallThatItsReadingsNoLongerShowNeitherAlertsNorIsOver`, `TestStepsInWattsAddUpAsInDecibels` and `TestAStepThatIsAcceptedBeforeItIsFoundIsNormal`.
`TestKnownIssueAPortThatComesBackFromAnOutageWithLessLightIsNotFound` became `TestAPortThatComesBackFromAnOutageWithLessLightIsFound`.

**Cost.** `places.json` has the format 3, and about 45 bytes more for each line and gauge. On a quiet machine, in turn, `BenchmarkGauges` took 202 to 232 µs for a poll of 3,504 lines before, and 230 to 266 after. A save took 13 µs, and now 170 to 220.

The allowance for drift was [changed afterwards](v3v-pauses-of-a-ports-light.md).

**Left.** A port that drifts by 0.2 dB needs a step of over a decibel after half an hour. Levels are still not handed to a new committee.
