# Missed windows, tested from outside

An independent check of the design in which [a set never waits for the past](../docs/reference/failures.md#after-an-outage). All runs were on a busy shared machine, and none was at full size.

## The proof

It holds against the code. A late ranking takes each line once, from one view, and counts a committed late alert at the least value of a clear fault. Each such value is at most the honest mean,
whoever led and whenever the reports came. Weak alerts reach the log only by `RankLate`, which ends the list, and which the log refuses for a window that has a set.

## What was run

| run | result |
| --- | --- |
| Nine clusters of real processes, with a recorder of their own. Collectors were of this release and of 0.4.0, or JSON reporters in three orders, beside liars and dead seats. Most voters were killed, paused or cut off for 5 to 140 s, also during a backlog, and came back on old and empty disks. Two had storms of 6,300 lines, and one had changes of inventory. | No read differed, no clear fault was lost, and `alerts --follow --late` gave each window once. `verify`, `history` and `backup` worked with lists open. |
| Of those, a cluster of 0.4.0 that was stopped with 27 lists open, and started on this release | Every window kept its bytes, and every list ended. |
| `audit simulate`, seed 77001 for 4.3 hours, and seed 78001 for 1.6 hours of `--acts majority` | No rule broken |
| `audit scenarios long-outage restore upgrade`, from 0.4.0 | No rule broken |

## What it found

| finding | measured | outcome |
| --- | --- | --- |
| Reporters that send their newest first lost weak faults. Their live reports made the fleet look whole, so quick liars and one honest seat ended a list. | 48 of 70 windows, at one report a second | Fixed: a list waits while its committee brings new reports. |
| Liars beside a dead tenth held the first live window. | 9.1 s | Fixed: under 3 s. |
| A set that is ranked just after an outage lacks the last collectors to link. 0.4.0 does the same. | Of 6 weak faults that 3 seats of 7 hide, 2 to 4 were found, at 3 of 10 endings 7 to 16 s after the close. | Fixed: the first sets wait 2 s, and fetch split reports. None was lost in 112 such outages. |
| A weak fault that began and ended in an outage left no incident. | | Fixed |
| A restore drops the late alerts of lists that were open in its backup, though they had been read. | | Stated in the manual |
| After one outage, the audit let a silent JSON liar excuse late lists for ever. | | Bounded by the horizon |
| The simulated clusters' tests took late alerts in place of any set, even long after the outage. | | Live windows must have them in their sets again. |
| The audit's upgrade scenario could not start. | | Fixed |

Two limits of time were widened with the design. After an outage, liars can cost a set 2 s, which is the time that any collector has to link again. And they can keep a missed list open until the horizon, where it was 5 minutes from the outage's end.

The rule `paged` is stricter than before: it also refuses a page that an acknowledgement should have ended. No rule of the audit checks that a missed window's weak faults survive. Only the tests of `window` do.
