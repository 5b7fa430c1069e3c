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
