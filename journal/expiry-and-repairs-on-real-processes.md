# Certificates' ends and places' repairs, tried on real processes

Three voters and three to five collectors, each in its own network namespace. Each case was run once.

## Certificates

| tried | result |
| --- | --- |
| All certificates end in 40 s. Renew, with and without `--finish`. | Every window was published with no blind line. |
| They end. Renew 14 s later. | The cluster stopped at once, and was back within a second of the new files, with no restart. |
| All voters' clocks leap 1,024 weeks ahead for 25 s. | **Ten windows were deferred.** The release had none. |

Ending links at a certificate's expiry had tied them to the wall clock, so one wrong time server stopped the cluster. A link now counts what was left at its handshake on the monotonic clock. The cluster's own time would have served aggregators, but relays have none. `clock_jumps.py` has the case: 5 of 22 windows broke it before, and none after.

Only a ticket and `status` warned of an expiry, though the certificates from one `init` end together. The shipped rules now page 3 days ahead for an aggregator's.

## A place's ticket

A port of 8 lines lost 1.1 dB, with windows of 1 s.

| the committee of five | windows from the repair to `recovering` |
| --- | --- |
| All honest | 7 |
| Two never admit the repair | 7 |
| Two never admit the fall, and an honest one was paused for 25 s before the repair | 7, and it stayed open through the pause |
| Two are of the release | 7 |
| Those two were upgraded after the fall, and another is dead | 5 |
| All restarted, three are down over the repair, and two voters restart | 9 after their return |
| Three were wiped after the fall | 6, or 4 after `accept` |
| The same, and `accept` comes while all are down | **It stayed open.** An acceptance took its date from the last reading, and a collector that has just started has none. It now takes the present window. |
| Three were wiped 4 s after the repair | It stays open. That is a known issue. |

## The drills' excuse for a blind line

Its first branch follows the stated rule. The second looked at no report, so it would have excused a line that the cluster made blind wrongly, during a spell. Now both need reports that make the line blind by that rule.
