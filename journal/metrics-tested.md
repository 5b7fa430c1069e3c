# Profiles, identity and spans, tested from outside

## What was run

- About 190 made-up feeds through the Influx parser and the detector, in simulated time. Most had 30 lines, of which three failed and were repaired.
  Their forms were from the sources of snmp_exporter, smokeping_prober, Telegraf's ping and OpenTelemetry's ICMP check. Those of gNMI, Zabbix and ping_exporter were from memory.
- A real Prometheus 2.42, with service discovery and remote write over TLS, into a collector that was upgraded from 0.4.0. A state set alerted, and its repair ended that.
- The example configs of 0.4.0, which all load, and 24 configs as users type them.

## What it found

| finding | now |
| --- | --- |
| A household's traffic alerted, or left its line blind | Fixed, as below |
| SmokePing's sum of delays learnt an outage, and alerted for good after it. A rise from 3 ms to 15 was missed, since a counter's least step was taken for 1. | Fixed |
| Outgoing discards under load alerted in 32% of windows, against 0.7% in 0.4.0 | They are ignored |
| Two devices that differed only in `hostname` were one series, so a link that was down read healthy | Fixed. With `host` it is a known issue. |
| 0 dBmV was taken for a dead line, and margins of 6 dB on every line for whole decibels | Fixed |
| Telegraf's `ifstate_oper_status` did not hold between changes, so healthy lines were blind | Fixed |
| Errors that are cached for minutes, and a counter that wraps in most polls | Known issues |
| A standby whose counter is stuck was believed, which 0.4.0 had a test against | Fixed. It is not trusted once it has stood still through two of the source's rises, until it rises itself. |
| A cable modem's rise from 11 dBmV to 22 read healthy | Fixed by the key `overload`. `bad: both` would alert on harmless rises, and a `limit` for good on a modem that has always been at 16. |
| A retrain every five minutes was missed at 10 s polls | Retrains are added up by the minute. It is found after 40 minutes, which is a known issue. |
| Prometheus 2.42 got 401 for service discovery unless its config named the token's type | In the manual |

## Households

The model has keepalives, and a stream of 25 minutes about every hour and a half. These are shares of healthy lines' windows, with one seed.

| between sessions | poll | alerting, blind before | after |
| --- | --- | --- | --- |
| Steady keepalives | 10 s | 12%, 48% | 0, 0 |
| The same | 60 s | 0.1%, 95% | 0, 0 |
| Nothing, in nine polls of ten | 60 s | 51%, 38% | 0, 0 |
| Keepalives, and 60% of the lines are trunks | 10 s | 9%, 0 | 0, 0 |

The rule for erratic metrics did not help. It needs most lines to be noisy from poll to poll, and a household is steady within a session and between them.

| option | result |
| --- | --- |
| Excuse every rise of five times, and from then on any fall but to zero | A lone flood on a steady line no longer alerted, which a test demands. |
| **The same once 3% of the lines, and three, have surged, or once the line's own surge has ended** | Chosen |
| Let households teach the metric's tails | A trunk's fall to a tenth had p = 0.005 after ten windows. |
| Let none of them teach | Those that are zero in 30% of their idle polls then alerted in 2% of windows. Only those with keepalives are left out. |

A wrong guess: that a line with keepalives has never learnt a zero. It learns the first of an outage, so some stops were missed until 2% were allowed.

The price is that a household's partial loss of traffic is not seen, nor a trunk's in its first 360 polls among households.

A household that failed in a session and was repaired between two kept alerting, if 30% of its idle polls were zero.
Its probation froze the session's level, and every two zeros renewed the fault. Now two polls with traffic end a household's fault and its probation.
Of 90 such outages, over 30 seeds, those with over ten alerting windows after the repair fell from 7 to 1.
Those that alerted for under 300 of their 720 windows went from 38 to 39: traffic that is often idle can stop unseen, which is a known issue.
