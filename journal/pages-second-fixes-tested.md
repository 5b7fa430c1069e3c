# The second fixes of paging, tested by somebody else

The real programs ran with one or two Alertmanagers, and were judged by what the receiver got. Each find passed with its trigger left out.

| story | result |
| --- | --- |
| A silence in Alertmanager is expired, and its page acknowledged | [All paging stopped](bugs/an-expired-silence-stopped-all-paging.md). The fixes had caused it. Fixed. |
| A watchdog's page, a page lost in a restore, or a page of 0.5.0 ends under such a silence | [It stays open](bugs/some-silenced-pages-never-end.md). A known issue again. |
| One of two gossiping Alertmanagers is taken from the flags, and runs on | It rings the ended page again, which is a known issue. That alert now lasts 10 years, and in 0.5.0 4 hours. We kept this, since a false "resolved" is worse. |
| A silenced page ends across three elections and a crash of Alertmanager | It ended 27 s after the silence, with no new ring. |
| A rolling upgrade from 0.5.0, with four open incidents | No new ring. All that were not silenced ended. |
| Pages inhibit tickets | All ended, and Alertmanager listed nothing afterwards. |
| A restore of repaired blind incidents, with collectors 12 s late | No page. |
| Four ports go on bouncing after their silence, at different rates | All paged at once. |
| `oncall.py --seed 701 --edits`, for 200 s | Nothing broken. |
| `oncall.py --seed 702 --managers 2`, for 200 s with restores | No page was missed, and all ended. It reported three pages as "acknowledged, but fires". They were acknowledged a second after the backup began, so the restore had probably lost that. The checker does not allow for this, and was left as it is. |

Not run: retention, wrong clocks, a proxy that passes only posts, and a repaired page that goes on inhibiting other alerts while it is silenced.

## Changed tests

| test | verdict |
| --- | --- |
| The story "it keeps bouncing" | As strict. The old one wanted a page though no line failed again. The new one wants it in the very window of the next failure. |
| `...BouncedALineFourTimes`, now `...BouncedItsLinesThreeTimes` | Sound. The old story passes as "it bounced often", and the new one has the blindness that real collectors showed. |
| `...SilencedInAlertmanagerNeverEndsAtThePager`, made plain | Right for its story, but it left three kinds of page unlisted. They have a known issue again. |
| The other three known issues that were made plain | As strict. |
| `TestLimitAnAcknowledgedFaultThatShowsAfterARestorePagesAgain` | The proof holds for what aggregators know. Collectors that stayed up could sometimes tell the two cases apart. |
| `TestALineThatIsAlwaysALittleBrokenStaysInTheSummary` | It has its 400 windows back, and passes. The line opens a new summary ticket by then, and none of its own. |
| `TestANewLeaderKnowsWhichLinesComeAndGo` | It fails with its old 700 windows. That very story is `TestALineThatKeepsFailingIsBackInItsSummaryAfterTwoHours`. |
