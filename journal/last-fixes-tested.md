# A test of the testers' own fixes

These are the commits from 4e93913c to af76c44c. The scripts of the fixed bugs in their areas ran 41 times on real processes, variants included, and none showed its bug again.

## New cases

| case | before these fixes | after them | 0.5.0 |
| --- | --- | --- | --- |
| [A fast device while the time is guessed](bugs/fast-device-holds-up-poller.md) | 10 dead windows recorded | None | Lost too |
| [A move in three stalls of 12 s](bugs/short-stalls-blame-old-address.md), with windows of 1 s | No false alert | 30 | 31 |
| The same, with windows of 10 s | 1 | 3 | 3 |
| [Ten noisy lights stop](bugs/noisy-light-stops-unmissed.md) | All blind | 4 and 5 read healthy | Missed too |
| [A module begins to measure](bugs/module-begins-to-measure.md) | No alert | Alerts | Alerts |

Each is the price of a fix for a worse bug, so nothing was undone, and they are known issues.

These held:

- A line that moves in a single stall of 12 to 39 s does not alert.
- A line that stays dead at a new, dated address never reads healthy.
- A session ends if its holder loses the role or the provider drops it, and goes on while the provider is down.

Under a stated `ping_limit`, partial loss now alerts somewhat later. In the simulator, at 5 pings a second, 3 seats and 50% loss, 61% of the verdicts in the second five minutes are alerts, against 81%.

## Leads

Both are the same before and after these fixes, and neither was followed up.

- In the simulator, 50% loss raised no alert in 20 minutes under a stated limit of 2 with 3 seats, or of 5 with 7.
- In a replay, a delay whose daily swing from 20 to 45 ms began only on its second day alerted. So did a light that sank by 6 dB in 10 hours, and its verdict changed about 780 times. 0.5.0 called both healthy.

## Changed tests

- `TestAStallHoldsOnlyTheReportsThatRestOnProbes` is looser: it asks for a hold at 20 s, not 10. What that gives up is now `TestKnownIssueAMoveAlertsInASeriesOfShortStalls`.
- `TestASmallFloodRaisesNoAlertUnderAStatedLimit` went with its fix, and one row of the limit's test was reversed. The known issue on floods has that case.
- The proofs of the two new limits hold: a change that Kafka loses unseen, and a light at zero with no link.
- The test of slow readers no longer counts the compressors that are made once, and keeps its bound. The outside load now repeats a refused final read, and checks every page. The rest are as strict.
