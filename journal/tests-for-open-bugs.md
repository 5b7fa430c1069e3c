# Tests for open bugs that had none

Seventeen of the [known issues](../docs/known-issues.md) got seeded tests in simulated time. No product code changed.

## Two no longer show

| bug | ordinary test | it fails on |
| --- | --- | --- |
| Lines that were moved out of an outage opened a ticket for their new port. | `TestLinesThatAreMovedOutOfAnOutageOpenNoTicketForTheirNewPort` | 162cce8b |
| A link whose counters had moved stopped alerting once the second link's state was sent again. | `TestADeadLinkAlertsThoughItsBackupsStateIsSentAgain` | b84e5594 |

The alert for sparse errors that outlasts its repair was wrongly struck at first. Its first test had bursts of thousands, and passed on the release too. The bug needs bursts of a few errors.

## A late member beside framing liars

[The demo](bugs/live-demo-scores-its-own-start.md) showed one such member keep a repaired line alerting for six times its lag. With windows of 1 s or 10 s that did not repeat: the member hears of the alert, and drops its repeats.
It needs windows that are shorter than the second between two pieces of news. An alert of one window can then fall between them. With windows of 250 ms, the line alerted in four more.

## What the tests stand in for

- Members that probe at a fixed beat, and pass no tips, stand for separate pollers.
- A line that leaves its collector and comes back stands for a retired name.
- A cut beside a modem that is off gives the samples of one that stays off. A handover gives those of a fault. So those two may be limits, but nobody has shown that blindness is wrong too.
