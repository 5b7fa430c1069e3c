# A fleet of real collectors

## The problem

Every run at full size had simulated collectors. With `--source metrics` they run the test, but in the fleet's own process, with no HTTP, no disk and baselines that are copied from a warm one. So no published figure had what users run.

## The design

| question | choice | why |
| --- | --- | --- |
| Who feeds them? | One feeder for each, in the fleet's process, through `/lines` and `/write` | It knows the collector only as a poller does, so it follows edits and moves with no further code. |
| How do they warm up? | 200 healthy polls, in real time | Copying a warm `data/` would be quicker, but the start is a part of what is to be tested. |
| Who stays simulated? | Liars, hung collectors and bad uplinks | A real collector cannot be made to lie without code that nobody should ship. |
| `--lose`, `--stragglers` | Refused | They work through the simulated collectors' dialer. Real ones are lost by killing them or their machines. |

Two first guesses were wrong:

- **Lagging collectors stayed simulated.** They run the test on one metric a line, and real ones get two or three. The anchors then told the simulated one that it lacked series, and it was blind for good, rightly. They are now real, and do not lag.
- **A feeder that fell behind sent every poll.** On a starved machine it was soon four minutes late, and never caught up. It now skips, as pollers do.

## First runs

Both were on a shared machine, before any work on the collector's cost, with committees of 21, windows of 10 s and a poll each second. Each ran once.

| | 38 real collectors on two cores | 112 on one core |
| --- | --- | --- |
| Lines; windows | 7,000; 30 | 21,000; 12 |
| Clear faults found | All 1,027 | 12% |
| False alerts | 1 of 1,127 | 6 of 47 |
| Blind lines a window | 0 | 15,207 |
| Close to set, p99 | 1.4 s | 5.6 s |
| A collector's share of a core | 1.19% | 0.80% |
| Its threads' wait for a core, each window | 2.0 s | 7.9 s |

The second needs about half as much again as its core has, and shares that core with its aggregators and feeders. Its collectors logged that they need more processor time, and none blamed its disk.
Four of them blamed their feed for two values at one time. [A later run](sample-log-and-intake-tested.md#a-starved-fleet) looked into that, and into the false alerts.
