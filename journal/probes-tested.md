# Repairs and complete addresses, tested

This is a second reading of [alerts that end with repairs](alerts-end-with-repairs.md) and [complete addresses](complete-addresses.md).

## On real processes

Three aggregators and three collectors pinged 30 lines in a network namespace, with windows of 10 s. Each column is one run.

| story | 66aeeab5 | its collectors, new aggregators | all new |
| --- | --- | --- | --- |
| Windows that alert from the repair of 40% loss, with the repair's own | 2 | 2 | 1 |
| Two voters are killed for 7 s: the next set takes | 5.0 s | 5.0 s | 9 ms |
| A line that moves then, or while all are frozen for 12 s | No alert | No alert | No alert |
| A line that dies as they freeze, in its second window | Alerts | Alerts | Blind |

The window that closed in the freeze took 5.6 s, since its reports still wait. It took 3.6 s in the other two runs. A collector that sends from its loopback called its lines blind when its link went down, as did the control.

## Faults that newly read healthy

Beside ten hiders, one honest member that passes a line makes it read healthy. These sum seeds 101 to 112 of:

    go run ./lab/probing simulate --lines 120 --faults 0.2 --limited 0 --lasts 5m --warm 15m --length 20m --within 15m --liars hide

| found faults | alert | blind | healthy | FDP with `--liars frame` |
| --- | --- | --- | --- | --- |
| Before alerts ended at hints | 20,354 | 2,641 | 1,915 | 9.0% |
| With hints | 18,911 | 3,694 | 2,193 | 2.8% |
| And a doubt lasts for 30 probes at least | 19,314 | 4,322 | 1,154 | 2.7% |

A member that waits for its turn in an outage sees only the end of the next pause. It took the pauses to be one answer long, and so ended its doubt after two.
My first guess was that a hint failed to renew the doubt. That was so, and is mended, but it changed next to nothing.

With pollers the cause is another. A p-value short of 1e-12 passes a line that does not alert, and one member's hint now stops the alert.
These are 20 faults of 30% loss at a poll a minute (`audit/scoreboard --quick --lines 320 --seed 12 --polls 1m`).

| option | delay, no liars | missed beside hiders | healthy beside hiders | the same, for a flapping line |
| --- | --- | --- | --- | --- |
| No hints | 1,623 s | 0 | 44% | 18% |
| Hints | 1,833 s | 6 | 51% | 27% |
| **Hints only once a member is sure** | 1,623 s | 1 | 56% | 19% |
| That, and no weak p-value during a doubt | 2,522 s | 7 | 21% | 12% |

Only the last never reads healthy more often than before. But it delays every such alert by half where nobody lies, so the third was kept, and the rest is a known issue.
Withholding only the p-values over 1e-9 or 1e-10 cost delay and gained little. Keeping hinted losses out of the history changed nothing.

## Modems that count over a period

They need no real loss to alert: the trains that measure them use up their answers. A train that meets the start of a period then finds no limit, and member after member goes at full speed for good.
So a limited modem that twice returns from a short silence gets no train for a day. If it does so in successive minutes, its checks outlast a minute.

| `audit/scoreboard --seed 102 '^probe-long'` | false incidents seen | false lines in a million | why not |
| --- | --- | --- | --- |
| Before | 14 | 67 | |
| Long checks after one return | 8 | 79 | |
| That, and no trains for a day | 0 | 0.001 | Repeated real outages of 90 s no longer alerted. |
| Both, after two returns in 150 s | 2 | 0.1 | A test's line was still blind 45 minutes after real outages that came every 2 minutes. |
| The same, with no trains for only 20 minutes | 13 | 32 | |
| No trains for a day, and no long checks | 10 | 0.6 | |
| **As built** | 5 | 0.3 | |

On the unused seed 7301, false incidents went from 10 to 5, and false lines from 60 to 0.25. Blind lines rose by 4%. A restart forgets the returns.
Modems that seem unlimited to most members still alert, such as 100 answers in 10 s, and so do small committees. Two cures for those failed:

- **The trial of 50 s on a measured rate** gained nothing. It takes one long silence for an outage.
- **A rest after three silences,** with the limit learnt if eight turns are then answered, left 21 members alerting in 20% to 73% of later windows on such modems. Real faults lost 31% of their alerts.

## Outages and stalls

- **A report that closed before or just after a short outage no longer waits.** It names its doubts, as in a stall. The first try also sent those that closed in the outage, and a line that died in it lost one more window of its record.
  After a long outage the next report still waits. It could go at once only with every probed line blind, since strangers may have their addresses.
- **A stranger answered for a dead line during a stall of 13 s,** and it read healthy. A doubtful report now passes no line that was silent until then.
- **An idle log is tried every 2 s,** and a slow commit is taken to have been stuck since the one before it. Stalls of 3.5 s and 6 s between a window's commits had let a moved line alert twice. That costs up to three more empty commits a window.
- **Syncs of 4.5 to 5 s still defer windows.** The cause is the sync of what was applied, 20 ms after each commit. Without it no window of six was deferred, and not three or four. But a last survivor's backup would then lack whole windows, so it stays. At 6 s they are deferred anyway.
