# The changes at the edge, checked

[Those changes](feeds-that-fall-behind.md) were read again, and tried on real processes and on an unused seed.

## Found

Both are in a state whose words include "dying-gasp", but none that is known to be healthy.

| case | cause | rule |
| --- | --- | --- |
| Polled each minute beside another metric, a line that was off read healthy in five windows of six. | The state was left out between its polls, as a level from the time without power is. Its test had polled in every window. | A word that gives a cause holds until the next poll. |
| A status that kept the word from an earlier outage made a later cut pass for a loss of power. With the first fix alone, a trap would have done so too. | Nothing took the word back. | Once the line has worked beside it, the word excuses nothing. The line is blind or alerts. |

**Wrong first form:** with the second rule for every such state, a household that answered pings before its next poll alerted for three windows. A state that usually has another value is now believed until that poll.

The limit on links in Kafka's unread past was no proof, since reading on tells its two worlds apart. It is a known issue again. The limit on bursty totals stands: its worlds send the same samples, and one of them must alert.

## The price of a blind far-off gauge

    go run ./audit/scoreboard --quick --seed 90417 --liars none,hide,frame --polls 10s,1m,5m

All kinds were scored before and after those changes. Only the rows of a step in a delay differed, and none of its 24 faults was missed in any row. Framing liars gave the same figures as none.

| polls | liars | median delay, s | % of fault time healthy | blind |
| --- | --- | --- | --- | --- |
| 10 s | None, or hiding | 18 to 37 | 0.13 to 0.13 | 0.01 to 0.3 |
| 1 minute | None | 40 to 54 | 0.75 to 0.63 | 0.09 to 2.1 |
| 1 minute | Hiding | 92 to 203 | 1.3 to 0.71 | 0.09 to 2.1 |
| 5 minutes | None | 244 to 244 | 7.7 to 4.0 | 3.3 to 21 |
| 5 minutes | Hiding | 1,025 to 1,123 | 10.9 to 4.1 | 3.3 to 21 |

The rule was kept. It loses more alerting time than it gains, but what it removes is a wrong answer. The scoreboard's 2,000 other faults also flatter the old rule, whose suspect p-values read healthy without them.

## On real processes

One collector had 1,500 lines, windows of 4 s and a lag of 1 s. In each of 18 windows, one line's failing samples came about 85 ms before the close, after the forecast. Each alerted in that window.

A line that failed for ten windows had its feed delayed by 6 s from the fourth on. Before the changes it alerted in nine of those and in two after its repair. Now it alerts in three, and is blind for nine.
