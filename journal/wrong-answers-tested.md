# Testing the fixes of wrong answers

A second person tried [those fixes](wrong-answers-closed.md) on other inputs.

## Fixed

**Late samples cost an unsteady fault its alerts.** Its verdict rested on the few samples that were on time. These are alerts in 300 windows of a fault that spoils half of the samples, from `TestAFaultThatComesAndGoesAlertsAsOftenBehindALaggingPoller` before the fix:

| metric | on time | 9 s late |
| --- | --- | --- |
| A link | 299 | 203 |
| A delay | 265 | 208 |
| A margin | 259 | 193 |

Late samples are now set apart only if the fault has had no pause or relapse. In a trial of six such faults at lags of 5 and 9 s, the counts were then those of a build without the rule. Asking only for no pause left up to 7% fewer alerts. The starved demo was not run again.

**A timed job passed for a table's row.** A healthy line with an hourly spike of its delay, polled every 5 minutes, went from never blind to always. A beat is now at most as long as the slowest poll. Quicker jobs are a known issue.

**Each edit began the reading of Kafka's past again,** so an idle line was blind for ever if that took longer than the time between edits. The deepest reading now goes on beside the fresh one, for the lines that it began with.
Its test showed a wrong answer too. A state ended the search once it was seen, but is taken only at the end of its stretch. A restart or an edit in between made a link that was down read healthy for 25 windows. The search now ends when the state is taken.

**A power cut paged.** On real processes, 384 lines had a ping in each window of 1 s, and ZTE's state in every sixth. All six cuts on collectors of over 120 windows paged, for the lines that were polled last. Their alerts were still weak, and only clear faults were asked for a cause.
The first guess, a starved machine, was wrong. Weak alerts now wait too, and none of three cuts paged. On collectors of 40 and 80 windows those lines were blind instead, and paged for that; that was not tried again.

## Left

Four puts of 200,000 lines ran on three real voters beside small edits, with the leader killed in two. Three lines were retired and put back during each. Nine of those twelve were then wrong, and no other line was. The rows that were read had the put's label, and lacked its ping limit.
By the code, a return claims the whole line, so a put that has not begun yet gives way to it. That and two delays are [known issues](../docs/known-issues.md#with-no-test).

The far-off gauge now has a test. It, the bursty total and the strict modem have no new cure.

## The four limits

All four stand. In three, both worlds send the same samples, and one of them is an ordinary healthy line.
The one on bursts needs a cached flood to alert in every window. It did, in 200 of 200, for nine refresh times from 20 to 300 s, whether polled once a refresh or every 10 s. So blindness between bursts would take real alerts away.
