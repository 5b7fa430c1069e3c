# An upgrade from each release, with a pager

## The question

Does an upgrade by the changelog's steps lose anything, from any release? [`upgrade.py`](../audit/outside/upgrade.py) asks that.
It runs three voters, five real collectors and Debian's Alertmanager, with windows of 1 s.

Eleven ports each have a story: paging, acknowledged, silenced, repaired or failing before, during and after the stop, and so on. The collectors are upgraded one by one, from 30 s after the aggregators.
It compares the bytes of about 150 old windows on every voter, runs `verify`, and tries a kept and a revoked token. It then restores a backup from each side of the upgrade, and checks those again.

## Results

| runs | from | stop | result |
| --- | --- | --- | --- |
| 5 | 0.2.0 to 0.6.0 | 10 s | From 0.2.0 and 0.3.0, the silenced port rang the pager. Two bugs of the script spoilt the checks after the restores. |
| 5 | The same, after the fix, with every old program killed | 10 s | All 57 checks right in each |
| 2 | 0.4.0 and 0.6.0 | 120 s | No fault or window was lost. The acknowledged fault paged again, as the changelog says of a long stop. |
| 1 | 0.6.0, with `upgrade_metrics.py` | | 43 of 44 kinds right. 0.6.0 did not find the other either: `rx_bad_packets` that jumps once from 0. |

With the short stop, each standing fault alerted in every window.

**The silenced port.** Those releases looked at the silences as they sent, and did not store that an incident was muted. The new notifier started a moment before the new tracker had noted it.
I thought of making the notifier wait for the tracker, but a stuck tracker would then hold every page. Now it looks at the silences itself, for an incident that it has never sent.

**What is left.** From 0.4.0 with the long stop, a fault that began in the stop rang twice, and one of the two ended after 9 s. The acknowledged one rang three times more, and not once. Both were [traced later](upgrades-and-causes-tested.md#the-extra-rings-from-040).
Not tried: Kafka, sign-on, probes, slow polls, mergers, the way back, and a change of committees while collectors are old.

## A power cut that paged

I also played households, power cuts and dead ports to real processes: 2,048 ZTE lines, five collectors that each poll every 5 windows at their own moment, and two lost leaders.

| liars of five, which swap power and signal | runs | result |
| --- | --- | --- |
| One | 3 | In one, a power cut paged for its 22 lost gasps. |
| One, after the fix | 3 | No power cut paged. All nine dead ports paged once, before the last honest member had polled. |
| Two | 2 | In one, a power cut paged as blind lines, and a dead port paged as blind before it paged as a fault. |

My first guess for the lost gasps was a warning that households had opened by chance a second earlier. Three replays had that warning, and none paged.
The machine had been busy, so I paused three collectors over a close, and it paged both times. The lost gasps come as late alerts, but no late list names the lines that are off. So there was no power cut to join until the next window.
The first run's record was not kept, so that cause is likely for it, and not proven.

A port's few late alerts now wait for the next window, if a majority say that its undecided lines are going off. A late list of off lines would be neater, but it is a new format.
Waiting beside any undecided line would have been simpler, and would have delayed every late ticket. In the same trial a dead port paged 1.4 and 3.2 s after the close, before and after.

The blind page was [fixed later](upgrades-and-causes-tested.md#a-committee-that-its-pollers-split). A line is blind once its liars and the members that call it off are a majority, but that news waits only if a third call it off. So five liars of 21 can open a gap, while the honest ones poll at different moments.
Asking for less than a third would let fewer liars delay the news of blind lines.

## A day at full size

One more unused seed of [the day of causes](off-is-not-faulty.md#measured) went through `backtest`, before that fix. None of 18 power cuts paged. All 18 cuts paged at their first poll, and nothing else did. One cable under two nodes paged for each.
Of 5,600 tickets for single lines, 5,596 had lost their signal. 500 of 589 broken fibres had tickets of their own, and each of 20 splitters was in one for its port.
