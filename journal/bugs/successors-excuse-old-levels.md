# Successors took a fault for a return to an old level

Found by the tester of the operator's tools, twice, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A signal of 3 dB was accepted, and repaired after 50 s. Collectors that were new to the line called a later fall to 3 healthy. | A reserve did not say how long a level had stood, so each got a day. Each successor passed it on as part of its range. | A reserve says since when. A successor allows a return for that long, and does not keep the level in its range. | `TestALevelThatStoodBrieflyIsNotHealthyForADayAfterAMove` |
| A line's second `los_alarm` read as healthy after a move. | The first had moved the baseline to 0.1. Successors took that for an old good level, and the noise around it reached to 1. | An old level must be further off than the noise. | `TestASecondAlarmAlertsAfterAMove` |

**Cost.** One more number in each reserve, under command level 6. A reserve without it still gives a day. The time that a successor allows includes the time until it took over, so it is somewhat longer than the old collectors'.
