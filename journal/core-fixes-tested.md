# The fixes to late lists and saved reports, tested

Somebody who wrote none of them ran these on real processes, on a busy machine.

## Finds

The fixes caused three bugs, which are fixed: [late followers](bugs/dead-committee-mutes-followers.md), [lost reasons](bugs/dead-committee-loses-reasons.md) and [false alerts from saved reports](bugs/saved-report-blames-old-address.md).
[A false alarm of the audit](bugs/audit-miscounts-cut-off-committee.md) is open.

## Runs

| run | outcome |
| --- | --- |
| `audit/outside`, 7 minutes each of seeds 7101, 7102 (mergers) and 7103 | Only "no waiting" broke: see below. |
| A committee dead for longer than the horizon, beside 0.5.0 | Incidents, history, reports and evidence agree. |
| The same with a million lines, liars and storms | The leader had up to 376 MB, against 374 MB. It used 109 s of processor time in 7 minutes, against 77 s. |
| A collector silent from an outage on, for longer than the horizon | Other late alerts took 0.7 s, as in 0.5.0. |
| Quarantining a dead committee, or two thirds of one | Lists are published again. |
| A dead committee, and a retention shorter than the horizon | A follower got every alert, in parts. But 34 of 40 final lists expired before it could read them. That used to need an outage. |
| An upgrade from 0.5.0 with open lists, and a committee cut off | 49 of 50 windows got its fault. 0.5.0 had already ended the other list. |

In seed 7101, windows took about 15 s for minutes, and elections took seconds. The machine's disk was under heavy pressure around then, which is the likely cause, but is not proven.
The seed was then run on both builds side by side, with syncs timed. None took over 0.2 s, and neither build broke a rule.
In seed 7103, two windows took 3.2 s and 3.5 s, against a limit of 3 s, while a voter was paused or just back. No cause was found.

The cluster's time and the proof of late alerts were only read.

## Changed rules and tests

| change | verdict |
| --- | --- |
| `not-hidden` excused a cut-off minority | Put back. 0.5.0 promised only reports that arrive by the cutoff, but the excuse also covered reports that had arrived, cuts that had ended, and missed windows. The loss is a known issue, so a seed such as 492021 may show it. |
| `seated` excuses a collector that is cut off for a whole epoch | Kept, and now tested. Nobody can tell such a collector, and a dark region had the same excuse. |
| Tests that hold a list open with a minority, or time when it lets others pass | As strict for what they are about. |
| Tests that wanted `complete` beside a doubt, or a weak fault lost | They asserted the bugs. |
| A half-silent committee excuses a deferred list, and `TestAMajorityThatComesAndGoesCommitsItsBacklog` allows the horizon | Looser, but the proof of `TestLimitLateListsWaitForADeadCommittee` holds for one list a window. |
| A withheld report excuses an incomplete list | Looser one way, and stricter the other: such a list may no longer say that it is complete. |

## The guarantees

They promise less than those of 0.5.0 in two places. A dead committee defers final lists, and promise 7 now covers only sets and proven alerts.
And the loss of a site can cost 5 s, or 13 s in a storm, where they said a fraction of a second. The performance page of 0.5.0 already had longer times than that.
