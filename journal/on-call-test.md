# An independent test of incidents, pages and roles

The tester wrote none of [places](incidents-places.md), [the outbox](paging-outbox.md) or the roles.

## On real processes

Three aggregators and three collectors ran with a real Alertmanager, on 640 or 960 lines and windows of 1 s. Pages were judged by what its receivers got.

| story | result |
| --- | --- |
| A cut beside silenced work in one node; work that overruns; a silence of everything | Each paged for its own lines. |
| An acknowledged port that grows to its node and region; a repaired port that dies in that region; a return after the end | Each paged. |
| A port that is repaired but for one line without data; 615 of 640 lines never measured | The first page ended, and the second came. |
| Faults during and across the loss of a majority, with leader kills and Alertmanager crashes | None was missed, and every alert ended. One record was wrong: see below. |
| A restore of a backup from before an acknowledgement, a repair and two faults | The standing faults paged, and the repaired one did not. |
| An upgrade from 0.4.0 with open, acknowledged and silenced incidents, and one that mixed the last two | Nobody was paged, and later growth did page. |
| A reader's, a responder's, an expired and a revoked token on every route | As documented. A follower stops when its token expires. |

Two older reproductions no longer fitted, and ran as changed copies. Both passed.

- A warning that turns critical while Alertmanager restarts had to end at once. Now its ticket must not end early, and must end with its page.
- A node had to page beside a dead committee, which now holds that whole node. The copy fails a node of another committee, and needs a `QuorvetFault` page that names it.

## What was wrong

Random stories on the tracker alone found more than real processes did (`TestWhateverIsSilencedADeadPortIsInAPageAndEveryIncidentEnds`).

| fault | cause | test |
| --- | --- | --- |
| A dead port paged nobody | It waited for a relapse on the other side of a silence, which could not take its lines. | `TestAPortIsNoPartOfARelapseOnTheOtherSideOfASilence` |
| A fault that only late lists show paged nobody | Alerts over five windows late were only recorded, though their lines stayed undecided. 0.4.0 paged. | `TestAFaultThatOnlyLateListsShowPages` |
| On slow polls, a place that failed again paged nobody | Its lines are not seen to be well all at once, so its incident was still live. | `TestAPlaceThatFailsAgainPagesOnSlowPollsAsOnQuickOnes` |
| A small port went blind and paged nobody | Some of its lines were in older warnings. | `TestASmallPortThatGoesBlindPagesThoughSomeOfItHasWarnings` |
| A node's page never ended | Three faulty lines of one port counted as a place that was down. | `TestAFewLinesOfOnePortKeepNoWiderPageOpen` |
| A dead committee paged for each node | Grouping knew only places. | `TestADeadCommitteePagesOnce` |
| "Found afterwards" took in lines that had had their own incident | The backlog came after they had left it. | `TestAFaultThatHadItsIncidentIsNotAlsoFoundAfterwards` |
| `quorvet note` added a note twice | It sent no key. A fresh one for each run would not help, so it keeps the key in a file until it has an answer. | `TestANoteThatIsRunAgainAfterALostAnswerIsAddedOnce` |

Paging for a return has a price. This is `lab/incidents --seed 9908 race --hours 300 --poll 30`, a seed that I did not tune on:

| tracker | outages | missed | pages |
| --- | --- | --- | --- |
| Before | 702 | 5 | 1,181 |
| Now | 702 | 3 | 1,309 |
| 0.4.0 | 702 | 3 | 1,277 |

Of those that are left, one did page, on lines that had been blind, which the judge does not count. One was the third failure of a flapping incident,
and one joined a page in its first 5 minutes.

**Wrong guesses.** I first counted a return's clear lines alone. Weak ports then paged again at their next poll, and the slow day of the manual went from 49 pages to 57.
Now most returning lines must be clear, and it has 51. The random stories first asked that a page hold most of a dead port. On slow polls up to nine of its lines can show too late to join,
and get a warning beside the page. So they ask only that a page holds some.

**Not fixed.** A weak fault on slow polls can page several times. Ignoring weak lines as news would stop that, and would hide a weak fault that really spreads.

## Checks that had been weakened

| check | now |
| --- | --- |
| A weak port pages once | It holds, and is back. That its dead lines stay in its incident is a known issue. |
| Scattered faults after a storm page as they would without; a relapse over uneven ports, or node by node, does not page | Known issues |
| A line polled late, a modem that was off, and a line that returns to a summary get no ticket | One known issue |
| A line is judged by its last hours | A known issue |
| A late alert of any age pages | It does if its line has not been seen since. One that has been well since is rightly only recorded. |
| A clean restart of Alertmanager after an end rings nobody | A known issue. It had become a limit. |
| An acknowledgement stops a ticket's repeats; an escalation ends the ticket | Given up by design, and the manual and the changelog say so. |

The other tests that went from `notify` checked its silences and receipts. `ends_test.go` holds their promises, by what the receivers get.
