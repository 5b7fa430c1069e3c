# What changed most since 0.5.0, tested a third time

The programs ran as processes in network namespaces, with windows of 0.25 to 2 s, on a very busy machine. The broker was kfake.
About 250 made files and 160 metrics' names also went through `quorvet detect`, old and new.

## What held

| run | result |
| --- | --- |
| States on change: flaps just before a crash, equal times, two subscribers, a crash of 70 s, acceptances | No dead link read healthy. |
| Kafka: equal times, heartbeats, crashes, new collectors | The same |
| Debian's SmokePing prober through Prometheus, with restarts of the prober and the collectors | A dead line and 30% loss alerted, and the healthy lines that were watched did not. |
| OTLP deltas with omitted errors, slow polls, and slow decays across crashes and moves | Each fault went on alerting, and ended with its repair. |
| Eight stories of partial repairs, acknowledgements and silences at a real Alertmanager, also with slow polls and with a lag | No page was missed. |
| A committee cut off for 4 to 100 s | Each fault that outlasted the cut paged within 2 s of its end. |
| `audit/outside/load.py` for 300 s, with outages and cut committees | Nothing broken |
| `oncall.py --edits` for 480 s | No page was missed. Two "acknowledged, but fires" were acknowledgements that a restore had lost. |

## Found

- New since 0.5.0: [queues' drops](bugs/queue-drops-alert.md), [an unknown speed](bugs/unknown-speed-alerts.md) and [a light at 0 dBm](bugs/light-at-zero-reads-healthy.md).
- [Slight steps and rare errors were learnt in a move](bugs/slow-faults-lost-in-a-move.md).
- [Reconnections blinded a node](bugs/reconnections-blind-a-node.md), and [a fast clock hid a dead link](bugs/fast-clock-hides-dead-link.md).

## Not settled

The first three showed in `quorvet detect`, also of 0.5.0.

- A noiseless gauge that falls by a fifth in its windows 21 to 30 is learnt.
- A 5-minute rate of errors, sent every 15 s, alerts for one error.
- A gauge such as `ping_packets_lost` that goes from 0 to a constant is read as a counter, and does not alert.
- A fault that outlasts a cut of its committee pages, and also gets an incident "found afterwards".
- With polls six windows apart, a new cluster paged once for blind lines. That was not repeated.
