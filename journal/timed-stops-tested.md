# Timed stops, suspects and cheaper links, tested

A second reading of [timed stops](timed-stops.md), [the framed hider](bugs/standing-faults-count-again.md) and [the calm window](calm-window-by-cause.md).

## On real processes

Each voter had its own network namespace and `/dev/shm`. Three real collectors reported in windows of 1 s. Each story ran once, and times include about 2 s for the next window.

| story, with five voters unless it says otherwise | 0.6.0 | now |
| --- | --- | --- |
| Two move, are vouched for while two are cut off, and go back | **A window's bytes changed** | They wait for the fifth, and the bytes stay. Also with the two frozen. |
| Two restart beside a dead one, ten times in a row | Serves in 2 to 3 s | The same |
| The same, stopped for 25 s | 2 s | 2 s |
| The same, stopped for 45 s | 2 s | **Waits.** A vouch then works in 2 s. |
| A vouch for three, 6 s after their start | 1 s | **35 s** |
| The three start 45 s apart | | 40 s after the last start |
| One of them restarts during the wait | | It needs another vouch. |
| A fourth starts during the wait | | 2 s |
| A vouch while two are only cut off, which then return | | All five serve the same bytes. |
| Three voters: two long stops, or a vouch for two | | 2 s |
| Nine voters with three dead: one long stop, or two brief ones | | 2 s |
| An upgrade from 0.6.0's folders, and then a vouch for three | | Serves, and again 41 s after the start |
| A collector is revoked, or its renewal is finished | Its links end | The same |
| A collector's certificate expires | Open links last, and the next handshake fails | The same |

So two things that 0.6.0 did at once now wait, and both are the price of the first row. No row of the table of failures has changed its words.

## What was found

**A liar could hide faults for good.** A report of one new fault answered for every other faulty line for ever. So one line reported in a large outage excused all later faults on the rest.
The excuse now ends with the line's repair, as the memory of a reported fault does. `TestAReportAnswersForOtherFaultsOnlyUntilTheirRepair` failed before.
The trial in the earlier entry still names 48 and 50 of 60 hiders, and no honest collector. An honest one whose three unseen faults are repaired and return can be named, as in 0.6.0.

**The log asked for a vouch that had been given,** every 5 s of the wait. It now says that the vouch is waiting, and that a restart would undo it.

## The second reading

- Each new limit built only one world. That of long stops now builds both, and finds the voters' answers equal while the commits differ. That of the hider has both and a control.
- The deleted test of an old disk, and the scripted witnesses that now say "brief", lose nothing: a brief stop proves the disk by itself, and the limit covers a long one.
- The test of a vouch after growth makes the same check, 40 s later.

`audit simulate` ran 4.5 hours from seed 7730100, and 4.4 hours from 7730200 with `--with households`, before the two fixes. No promise was broken.
