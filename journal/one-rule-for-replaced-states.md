# One rule for when a state has been replaced

## The problem

A state that is sent on change never stops. When another comes under other labels, it may be the same link after a rename, or a second link.
To take a dead link for replaced hides a fault. Four patches of that guess in a row each bred another bug, and a tester's random feeds still had 8 of 167 lines with two links read healthy.

The collector had three ways to say "replaced", and the relay a fourth. Each had other evidence, and lost it at other times: at a restart, at a change of config, or when a stopped series was dropped.
Every wrong answer had one form. It was known when the old polls had ended, and forgotten that the new ones had begun before then.

## The options

| option | why not, or what it gave |
| --- | --- |
| Never replace a state that was last down | Each replaced modem, and each rename during a fault, would need an operator. |
| Only the relay decides for its members | It speaks only when a member connects, and cannot tell states from polls as a member's config does. |
| One period for each label, over the whole line | A poller that never has the label, or is renamed later, would block every proof. A rename that is undone looks like an overlap. |
| Spells for each metric, and one function on them (chosen) | See below. |

## The rule

`stream.Evidence.Relate` has it. In each label in which two states differ, some polled metric has gone from the old value to the new, and none has had both at once, but for one poll as they changed. Nor has the new state spoken before the old one's last word.
It has four answers, and not two. A finding stands when its proof is gone, and falls when the two turn out to have run side by side. While the polls are just changing, a contradiction blinds the line.

The evidence is kept whole, or known not to be. A collector saves it, and notes up to when it has forgotten any. A relay journals when each series was sent, keeps the stopped series that matter, and sends all that to its members. They decide for themselves, and can overrule it.

## What the random test found

`TestNoChangeOfLabelsHidesADeadLinkOrOutlastsARepair` draws one or two links, renames that may be undone, edits, restarts and new members. The rule itself needed one change. Most failures were in what it was given, or in who was told that a link had worked:

- A relay dropped a replaced state because another link had the same values, or dropped the first word of a backup.
- A state that was read back as up had not been tested, so its link had never worked. If it failed in that window, it passed for an unused port for good.
- A link whose first word under new labels was down read healthy for a window or two.
- A series that came back after another had had its turn seemed to have run all along.

## What a tester found

Its first form had five regressions, none in a release: [see their entry](bugs/the-rule-for-replaced-states-tested.md).

## Results

`audit/routes` passed all of 84 unused seeds from 3000 and 180 from 4000, on two builds from before those fixes. There was no time for a thousand.
The year of churn passed with 10,000 lines. With 100,000 it was stopped after day 208 for lack of time. It had lost no state, and held 3.6 million series in 721 to 763 MiB from day 26 on.

## What is left

A backup whose counters and first state both begin as the first link dies has the samples of a replaced modem, and is taken for one.
So is a second link that has had the counters before and gets them back. One that begins a poll before the first dies [no longer is](bugs/dead-links-taken-for-replaced.md).
A rename whose polls overlap by two or more proves nothing, so a fault that ends after it leaves its line blind or alerting until it is accepted.
A line is still blind, and does not alert, if its second link's first word comes after the first has died. That is about 30% of the tester's lines with two links, since a rename with an overlap looks the same.

## What it costs

These are three runs of each in turn, on a machine that ran nothing else, with the first fix of the disk's waits too. The two commits also differ by some other work of that hour.

| ms | before | after |
| --- | --- | --- |
| `Window` | 4.6, 4.4, 4.5 | 5.2, 5.6, 6.4 |
| `Plant`, polls of 1 s | 27, 32, 34 | 42, 29, 33 |
| `Plant`, polls of 10 s | 14, 15, 16 | 18, 16, 15 |
| `AFedWindow` | 88, 75, 73 | 86, 88, 96 |
| A relay's `Take`, of 10,500 samples | 0.98, 0.84, 0.86 | 1.10, 1.23, 1.20 |

`Take` was trimmed afterwards, and not timed again. In `BenchmarkTwoLinks`, where each of 3,500 lines has two links, the rule is 18% of a window's profile.
