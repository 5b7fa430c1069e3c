# A line that was down as its collectors started hid its later outages

A tester found it, with five collectors. It came from two parts of [an earlier fix](pings-what-one-silence-costs.md).

| cause | fix |
| --- | --- |
| A member whose first two probes were lost took the modem for one that the others' trains had spent, for two rounds. A line that is down looks the same. | That rule is undone. |
| The retests cleared the modem, and with that the memory of its first silence. They also excused the next one, which so read healthy. | An excused silence within 3 minutes of another leaves the line blind, whatever trains came between. |

These are 16 lines in simulated time, which are later down for 20 s in 60.

| members, and seconds down at the start | | before that fix | with it | now |
| --- | --- | --- | --- | --- |
| 5, 25 | Median seconds to the alert | 130 | 250 | 190 |
| | Windows that read healthy | 32 | 121 | 32 |
| 21, 63 | Median seconds to the alert | 130 | None in 480, even with the rule narrowed as below | 130 |

**What failed.** Keeping the rule only for members whose first probe left some time after their start. At 6 s and 10 s no line alerted with 21 members. At 14 s and 18 s they were still late. From 10 s on, the rule's own test failed.

**Tests.** `TestALineThatWasDownAsItsCommitteeStartedIsFoundWhenItFlaps`. `TestRandomModemsThatCountSeldomAlertWhileALargeCommitteeMeasuresThemBesideFramers` became `TestKnownIssueModemsThatCountAlertWhileALargeCommitteeMeasuresThemBesideFramers`, with the same seeds and bound.

**Cost.** On those four hard seeds, 72 of 9,536 verdicts on healthy modems alert again. Without any of that row's fix, 137 do.

**Left.** The case and its control pass, and its lines leave healthy after 15 to 24 s, as before that fix. But the retests still delay their alerts, and they are blind meanwhile. Outages of 10 s in 40 alerted after 92 to 131 s, against 91. Those of 20 s in 60 had not after 180 s, against 131. An outage that spoils most members' first trains leaves later flaps only blind, as it did before: `TestKnownIssueFlapsAfterAnOutageThatSpoiltTheFirstTrainsCanStayBlind`.
