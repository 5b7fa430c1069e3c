# Loosened tests, put back

A tester compared the tests of 66aeeab5 with those of 0.7.0, and listed the ones that had come to accept more.

| commit | what it had loosened | now |
| --- | --- | --- |
| 5a74e260 | Three tests got a refused connection in place of a 502. | With 502 all three page: `TestKnownIssueAnAcknowledgedPageRingsWhenAlertmanagerReturnsBehindAProxy`. |
| 898b4c43 | A power cut that is polled in pieces could page 2 times in 40. | `TestAPowerCutThatIsPolledInPiecesPagesNobody` is back. Of 400 seeds, 2 page in 6 pieces, and at least 4 in 30. One of each is a known issue. |
| 9a0650ed | The audit excused lines that members without data blind, and did not count them. | It counts them, as `withheld`. The excuse is no narrower: see below. |
| 3cddf962 | Two tests were deleted. | `TestAnotherLinesRepeatsDoNotDecideWhetherOneMayLeaveThemOut` has both answers of the first. The second [was back already](old-tests-replayed.md). |
| 932c99ea | A falling margin could be blind for two windows. | `TestKnownIssueAYoungGaugesFallCanBeBlindForTwoPollsBeforeItAlerts` shows it with a seed. |
| bb2d3ee1 | `expectAlerts` counted the addendum everywhere. | Only `expectAlertsAfterACut` does, in the seven places where collectors cannot reach their owners. |
| 5dc0f953, 1b4e24e2 | A clock 40 s ahead, two slow polls and a lone restart were dropped. | They are back, and pass. |

## Not fixed

**The 502** (`page-acknowledged-fault-rings-after-502`). `TestAPageThatRangThoughItsPostFailedEndsAfterACrash` has an Alertmanager that takes posts while every request gets a 502. Until it returns, that looks like one that is down.
Posting only once a read has worked would tell them apart, but would hold pages behind any proxy that fails reads. It was [fixed later](bugs/page-acknowledged-fault-rings-after-502.md) in another way.

**The width of `withheld`.** The rule itself blinds lines that the absent members could not have made alert, so a narrower excuse would fail runs by chance.
The audit's own bound, 1/p, would narrow nothing: 1,000 over 11 seats is more than the 20 that an alert needs. The rule had to change first, and later did: `TestMembersWithoutDataBlindOnlyALineThatTheyCouldHaveMadeAlert`.

## Later

**The drills' `contest` and `hasSpell`** are gone, with their excuse for chance alerts. [Their feed repeats now](drills-with-a-looped-feed.md), and its noise is milder.

**A test that lost a step.** `TestAQuestionFromAnEarlierReleaseLeavesItsLinkOpen` became `TestAQuestionAboutAnchorsIsAnsweredOnItsLink` when the code for collectors before 0.6.0 went. It no longer sends their question first. Its check of the answer is the same.

Two edits landed with no second reader, and have had one since. Both are as strict as before.

| commit | edit | why it is as strict |
| --- | --- | --- |
| 0cc30dc3 | `TestEveryOwnerLearnsHowOftenTheCollectorPolls` expects the flag `Deposits` too. | It still compares every byte, at every owner, and the collector does send that flag now. |
| 1ff0bb1e | The broken builds `minority-place` and `no-dead-places` were refitted to new code. | The second only follows a renamed variable. The first still needs a majority's lists, lets one vote too few raise a place, and gives it the e-value of the weakest vote. So neither is easier to catch. This is from reading. |

## The outside checker's own errors

- Rule A9 wanted the final history to have every alert that an addendum had ever listed, even one that a restore then undid. It now leaves out what was read only between a backup and its restore. The last sweep reads each addendum again, so what the backup kept is still owed. A second reader accepted this. An alert that is planted in such a read now breaks nothing, and one in any other read still breaks A9.
- `load.py --mergers` crashed without `--disks`, since a merger makes no data folder for a fault to copy. The rig now makes one.
- `views.py` passes since the follower [prints its counts at 0](record-check-second-reading.md#the-followers-json).
