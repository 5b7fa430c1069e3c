# Testing the fixes to probing and addresses

Somebody who wrote none of them ran real aggregators and three pinging collectors in network namespaces, on a heavily loaded machine.

## How soon faults alert

Seconds from onset until a reader had the alert, with 10 s windows: the median and range of ten faults. Alertmanager was not in the path. No healthy line alerted, and no dead one read healthy after 21 s.

| fault | 0.5.0 | with the fixes | and those below |
| --- | --- | --- | --- |
| Dead | 17 (11 to 22) | 17 (11 to 22) | 17 (12 to 21) |
| No route | 17 (12 to 21) | 17 (11 to 22) | 17 (12 to 21) |
| 30% loss | 50 (38 to 57) | 59 (38 to 73) | 54 (40 to 69) |
| Dead, limited to 1 ping a second | 26 (19 to 31) | 35 (29 to 40) | 38 (31 to 45) |
| Dead, limited to 5 | 23 (18 to 27) | 31 (25 to 37) | 31 (26 to 35) |

The manual's 18 s and 57 s hold. The last two rows are the known cost of the longer check.

## What held

- Nineteen lines moved in an outage, some after bursts, faults or 2% loss. Only the two that were dead at their new addresses alerted.
- After an upgrade from 0.5.0's data, dated leases kept the alerts of lines that were really down in an outage.
- Dates survived a restart, an export and apply, and a line's retirement and return.
- Collectors that stood still for a quarter or three quarters of the time found dead lines, and lost no slow answers. At three quarters, dead lines were mostly blind, with open incidents.

## What broke

- [A dead interface blamed every line](bugs/dead-interface-blames-lines.md), in two ways.
- [An older lease undid a newer one](bugs/older-lease-undoes-newer.md).
- Lines behind one NAT stop sharing its address if they are given dates. That input is the same as a stale lease's, so they must be sent without dates.

Seen once, and not followed up: a line that was repaired at a new address during an outage alerted for 2 s more after it, until its first answer there.

## The changed tests

- `TestALineWithNoRouteLosesItsProbes` is as strict. Its fake link could not vanish, which hid the first bug. The test on real sockets now covers that.
- The tests of floods are stricter: 25 pings a second must not alert, and the known issue remains at 100.
- The gateway's test is ordinary now, and real pings left both lines blind.
- The proofs of both limits on undated leases hold.

## Escorts and trials

Somebody who did not write [them](probing-escorts.md) ran three real collectors against 19 kinds of line, with limits and loss by nftables and a tunnel.
The runs compared 0.5.0, the builds before and after the change, and an upgrade from 0.5.0. Larger committees, liars and the warm-up were compared only in simulation.

| find | from these fixes | now |
| --- | --- | --- |
| [Outages missed under a low stated limit](bugs/low-limit-misses-outages.md) | Yes | Undone |
| [A lossy line healthy after its trial](bugs/trial-passes-lossy-line.md) | Yes | Fixed |
| [A right limit passed](bugs/outage-in-trial-lifts-limit.md) | Yes | Fixed, but for rare chance |
| [Escorts that keep a modem blind](bugs/escorts-blind-periodic-modem.md) | Yes | Fixed |
| [An alert revived after its repair](bugs/chance-loss-revives-proof.md), in simulation | Yes | Much rarer |
| [An outage within a trial](bugs/outage-in-trial-is-blind.md) | Yes | Open |
| [Modems with long periods](bugs/periodic-modem-alerts.md) | No | Open |

**What held.** Foreign pings and shuffled answers raised no alert on real collectors. Dead lines with measured limits alerted as soon as before, and alerts stood through the upgrade.
The warm-up's change added no false alert, and nine lost probes still alert on a new collector.

**The changed tests.**

- The lab's ordered network hid no false alert on a line that was never faulty: the whole suite was run on the old one. One test failed there, by 7 alerts that outlasted a repair. That case also fails on 2 of 12 unused seeds of the new network, and belongs to the known issue of such alerts. `TestAnswersInAnyOrderRaiseNoAlert` now covers shuffled answers.
- The deleted test of swells required seven quiet minutes on 20 strict modems, and its successor on one. The 20 are back.
- The tests of floods are as they were before, since that fix is undone.
- The proofs of both new limits hold. That of the lost path builds both worlds with one function, so its argument is in the comment.
- The other replacements are as strict.

The new test of periodic modems first allowed 1% of blind verdicts. The build before escorts fails that too, so it allows 10%. The bug gave 42% to 100%.
