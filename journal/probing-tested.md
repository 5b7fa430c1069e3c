# The budget of probes, tested from outside

The real programs ran in network namespaces, against a TUN device that shared no code with `lab/probing`. Its script is not kept.
It had modems that answer 1, 2, 5 or 10 pings a second with bursts of 1 to 300, random loss, outages, and a firewall that keeps dead sessions.
Committees had 3, 7, 11 or 21 members. Runs lasted 3 to 18 minutes on a busy machine, mostly once each, so they show faults and give no rates of them.

## What held

- A healthy line, a long dead one and one that never answered each got 0.8 probes a second, once their trains were over. Ten liars' tips, timed blindly, raised no alert.
- The README's first steps, IPv6, raw sockets, `--probe-every`, an aggregator killed at a fault's onset, and 400 of 420 lines dying at once.
- From onset to the close of the first alerting window, with three collectors and 22 faults each: a dead line 17 s (12 to 22), flapping 17 s, and 30% loss 51 s (39 to 92).
  With 21 and a stated limit, before the fixes below: 16 s (11 to 21), 17 s and 51 s.

## What broke

| what happened | cause | afterwards |
| --- | --- | --- |
| With ten members hiding and the others restarted, 12 of 60 dead lines read healthy 30 to 50 s after they died | A stop saved waiting probes without their paces, so a lost one came back as an ordinary poll | 0 of 60 |
| 11 lines that died as they moved read healthy for up to 39 s | A newcomer's slow turn set how long its last answer stood | None |
| After eight changes of address, dead lines stayed blind | A line that left during its train kept its place among the 64 | They alert |
| At 70% or 85% loss an alert ended, and the line was blind | A train took the loss for a limit | It keeps alerting |
| Over TCP, a modem that answers once a second was blind, alive or dead | The kernel's repeats doubled the load | It is judged |
| With a `ping_limit` of 100 on a modem that answers 2, a loss of 4 s began an alert that fed itself | A stated limit was never checked | With 7 members it ended after 160 s. After an outage of a minute it still alerted 170 s from the repair |
| Collectors of 0.4.0 alerted on a newer one's train | They know no calendar | The changelog gives a step |

## What the last run still showed

- A modem that was swapped for one that answers once a second alerted for 260 s with 3 members. With 7 it still alerted after 210 s, and had been sent no train.
  Before trains were put off under heavy loss, those alerts lasted 20 s and 90 s. So that fix is the likely cause.
- A modem that answers twice a second, on which 0.4.0 had caused loss, was still blind almost 5 minutes after the last upgrade.

The first has since been [mended](probing-budget.md#wrong-guesses), and has a test. For the second, a limited line no longer has to prove a repair from partial loss, which never alerted. That was not run again with real programs.
