# One budget of answers for each modem

**Problem.** Beside ten framers, the scoreboard's FDP was 75%. Nearly all the false lines were [healthy modems that count their answers](bugs/periodic-modem-alerts.md) over a long period.
A train of 200 pings silenced one for the rest of its minute. The other members' checks lasted 16 s, and so found it dead. The doubt then asked for more trains. One misled member is enough beside framers.

**Decision.** A modem's budget for a minute is what one train has shown, and every answer counts against a member's share of it.

| rule | why |
| --- | --- |
| A silence is no evidence for 61 s if the modem has no budget yet, has run out before, or the member has just overdrawn its share. | No period is longer. |
| A member may overdraw for scattered loss and for delay. | No count explains those. At 9 probes a minute, 30% loss would take over five minutes. |
| After any silence of 4 to 60 s, members keep within their shares while the line answers. | Later silences are then the line's own, and alert as before. |
| A train stops in a silence, and one with a gap shows no rate. A modem that has run out twice gets only daily trains, and no escorts. | A closing volley took a whole new period in 100 ms, before anybody's probe. |
| Two feelers follow the end of such a silence, in place of a volley. | 21 volleys overdraw any budget. A lost feeler shows heavy loss or an even limit, and the volley then goes on. |
| On a modem that failed its first trains, members begin to save together every 4 minutes, each until it loses a probe. | At 200 answers in 10 s, the silences are too short to tell from loss. After real loss such lines had 408 alerts in the last 20 minutes of a run, and now 9. |
| More silences at once than all trains could cause wait for nothing. | Otherwise 2,000 lines that died just after the start were blind for a minute, on real collectors. That had undone [an earlier cure](quiet-members.md). |

[Excuses now run out](bugs/pings-excuses-never-end.md), which changes the first and third rules, and the price below. It replaces quiet members and the patient checks. The budget is tested and not proved: a member knows only its own pings, and takes the others to send as many.

## Result

These are the scoreboard's totals for a million lines on the unused seeds 31411, 31412 and 31413, before and after. The mix is unchanged.

| liars | FDP before | after | blind lines before | after | missed a day before | after |
| --- | --- | --- | --- | --- | --- | --- |
| None | 2.7%, 2.0%, 3.5% | 2.6%, 1.9%, 3.5% | 2,771, 2,902, 2,992 | 1,139, 1,277, 1,343 | 128, 126, 125 | 126, 124, 124 |
| Hide | 2.6%, 1.9%, 3.5% | 2.6%, 1.9%, 3.5% | 2,391, 2,546, 2,592 | 1,107, 1,235, 1,310 | 168, 150, 168 | 171, 209, 162 |
| Frame | 74%, 75%, 76% | 3.0%, 4.0%, **7.7%** | 9,498, 10,119, 7,254 | 9,499, 10,102, 7,104 | 98, 92, 94 | 98, 92, 94 |

The counting modems' false lines fell from 912 to 988, to about 0.001.
**The third seed still misses 5%.** Its 27 false lines were all there before. Two incidents of `ping-dead` at polls of 5 minutes stand for 12, two of `dsl-decay-day` for 6.6, and one of `probe-limited-loss` for 1.9.
So a few events decide that figure. [They were traced later](four-false-incidents.md).

Random modems of 1 to 20 pings a second, counted over 5 to 60 s, had these of about 67,500 healthy verdicts each (the seeds 500 to 535 of `countingLines`, before members saved together):

| liars | false alerts before | after | blind before | after |
| --- | --- | --- | --- | --- |
| None | 4,667 | 11 | 22,441 | 5,835 |
| Hide | 465 | 1 | 12,402 | 1,837 |
| Frame | 12,175 | 122 | 22,847 | 13,327 |

## The price

The mean of the probed rows' median delays moved by under a second. These cases are later. They are median seconds from a line's death to the close that alerts, on 40 lines with no liars:

| the line dies | 3 members, before and after | 21 |
| --- | --- | --- |
| After a calm minute | 20, 20 | 20, 20 |
| While it is first measured | 17, 77 | 70, 130 |
| 20 s after 30% loss | 10, 70 | 10, 70 |
| On a modem that answers 60 a minute | 20, 90 | 190, 100 |

- In those cases an outage of under a minute never alerts. It also has the modem taken to count until it answers two daily trains, so its next outages wait too.
- Partial loss on a modem with no budget is only blind.
- Beside ten hiders, a flapping line is blind for 68% of its fault, and not 46%, and 4% to 10% of them are missed, where none were. All 11 honest members must meet the same outage, with 9 answers a minute each.
  More probes would bring back the silence that they look for, so this must be paid. With no liars such a line is blind for 12%, and not 36%.
- Beside hiders, missed faults grew by 11% over the three seeds. Flapping is two thirds of that. The rest is 30% loss, which was missed in 22, 53 and 20 a day, against 22, 11 and 30: about ten in each are one fault of the run.

## What failed

| option | why it lost |
| --- | --- |
| After a silence, all members send a train at once, and a whole one clears the modem | They were seldom all due at once. One lone train then passed for the committee's, and most verdicts on some modems alerted. |
| Follow every second lost probe of an unmeasured modem closely, even in a train's slot | A modem that earns one answer a second was blind for 79% of its first quarter of an hour, and not 4%. |
| Tell silences from loss by the recent share of losses | That needs two answers in a row, which a member that saves seldom has. Flapping lines were blind for 74% to 80%. |
| Rest for a turn after one answer and a loss, in place of feelers | It left a modem that turns very strict as it was, but lines that lose 90% read healthy. |
| One count for ports' extra pings and the budget | Ports lost a minute's pings to each volley. So extra pings stop by a count of their own, at the same share, and are debited as well. |
| Probe twice as often just after a silence | Members spent their shares early, and missed the next outage. |

Proven loss on a limited modem now keeps 9 of spare evidence, and not 6. One honest member's lucky streak had passed such a line beside hiders in 49 verdicts over 40 runs, and now in 4.

## What stays open

| case | why |
| --- | --- |
| A new modem that answers 180 to 300 a minute can alert once, with 3 members | The turns take what the first trains left. A cure would delay every line that dies in its first 70 s. |
| One that counts 10 to 20 a second can alert on and off after real loss, with 21 | Members save together only every 4 minutes. |
| Liars' tips can raise a stray alert at 220 a minute | Members within their shares count a silence that the others caused. |
| A modem that turns very strict unnoticed | The first silence follows a calm minute, so the budget explains nothing. It has 54 to 59 false alerts on 20 lines at one answer a second, against 51 to 59 before, and 25 to 31 at two, against 18 to 27. |

A file of limits from before has no word on which modems count. Those are found at their next daily train or silence.

## Tests that changed

| before | now |
| --- | --- |
| `TestKnownIssueAModemThatCountsItsAnswersOverALongPeriodAlerts` | `TestAModemThatCountsItsAnswersOverALongPeriodRaisesNoAlert` |
| `TestLiarsTipsOnAPortExhaustNoMoreModemsThatCountOverAMinute` | `TestLiarsTipsRaiseNoAlertOnModemsThatCountOverAMinute`, which allows none |
| `TestASmallCommitteeDoesNotKeepAPeriodicModemAlerting` allowed 12.5% | 2% again |
| `TestFollowingAPortKeepsWithinEachModemsLimit` had lost its limits of 15 and 23 | It has them again. |
| A port's slight loss with no stated limit, and a polled line's 80 alerts in 100, had been loosened | The old bounds are back, as known issues. |
