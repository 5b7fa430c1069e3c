# The detector's second group of fixes, tested

**Problem.** Together, the fixes failed four of the collector's tests, and the drills that hold their alerts fell from 378 to 345. A second reader kept only the sound parts.
That reader also ran `quorvet detect` on up to a week of made-up lines: cycles that stick, deepen, decay or step, beside 0.5.0 and the build before.

**Kept.** [The daily cycle](bugs/daily-cycle-alerts.md), [the fall from a ceiling](bugs/fall-from-ceiling-stayed-weak.md), [the idle counter](bugs/idle-counter-among-signed-gauges.md) and [the flood under a mistaken config](bugs/flood-under-mistaken-config.md).

Three faults passed for a cycle at first:

| fault | what happened | remedy |
| --- | --- | --- |
| A swing that deepens from 9 to 14 dB in five days | Each day taught a new depth, and none alerted. | Only a swing that alerted changes the depth. It alerts on the fifth day. |
| A delay that swings once, and then trebles for good | It alerted two days later than before. | A delay's swings are not learnt. |
| A fade of six hours, and later a decay of 90% | The fade freed the gauge for good. | That takes a swing of over half a day. |

**Taken out.** Each of these bugs is still a known issue.

| attempt | why it failed |
| --- | --- |
| End an alert for loss at a pause of 4% of its age | Alarms after a repair fell from 6.0% to 4.6%, but lasting loss drops out of its alert. It is the likely cause of the drills' fall. |
| No verdict on recurring loss, or on a level twice as far off as a healthy one | Healthy lines went blind after a move. The four tests passed once this and the row above were out; they were not tried apart. |
| No verdict while rare errors look over twice as common | At four times the rate, 3 lines of 15 still read healthy, against 9. |
| Bound a moving gauge by its first day's range | It found a decay of 70%. But a healthy temperature or CPU whose cycle grew after its first day alerted every day. |
| No verdict on traffic that is mostly back from a fall | A line left at 60% of its traffic was blind for all the five days tried, and 0.5.0 alerts on it. |
| Let loss in the warm-up wait in a quarantine | It passed its test. But at one poll a minute, lines that flap from birth no longer alerted in two drills (87 windows before), and those born lossy alerted 125 s later. |
| Link outages within 30 minutes, and not 5 | It only moves the threshold. |
| Take a delay near a multiple of half a second for a timeout | A special case: other timeouts still alert. |
| Test the rises of a gauge that twice rose by its own level | A special case, by which a true gauge that keeps climbing so would read healthy. |

**Changed tests.**

- The noisy gauge's new test skips the first day, which its known issue counted. Both now stand.
- A proposed limit, that a first swing must alert, had no proof: blindness would serve both of its worlds. It is a known issue.
- A delay's swing had been lowered from 40 to 28 ms to pass. The build before had no alert on that one's second day either. The swing of 40 ms is a known issue.
- The mistaken config is fixed only for errors, so traffic has a known issue of its own.
- The other converted tests keep their inputs and limits.
