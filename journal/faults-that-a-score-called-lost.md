# Faults that a score called lost, and narrower excuses

## The demo's 108

[One run at full size](size-third-test.md) lacked 108 clear faults, and its data is gone. [Two causes were likely](size-fixes-tested.md): its score read no addenda, and its fleet did not report again after a move. Both were fixed since. It was run again at the size that two cores allow, with storms, busy readers and large puts, and each folder was kept.

| lines | also | windows | deferred | clear faults | scored as lost |
| --- | --- | --- | --- | --- | --- |
| 400,000 | | 80 | 0 | 73,405 | 0 |
| 200,000 | New lines, then all aggregators frozen for 32 s, four times. Links dropped every 90 s. Each aggregator had about a tenth of a core. | 70 | 17 | 39,516 | **75**, and as hidden |
| 100,000, with the mended score | New lines, then the same freezes | 36 | 6 | 9,030 | 0 |

All 75 were of one window, which the readers had given up on. Started again on its folder, the cluster had that window with every line blind, and a complete late list of 94 alerts. So the cluster had lost nothing.
The score looks at such windows again at its end, but stopped without a word at the first read that got no answer. The last freeze seems to have fallen into that time.

It now waits for the cluster. What it still cannot read is overdue, and so are the faults of an addendum that is still open, which it also counted as lost. The run fails either way.

One further run crashed its fleet, which was asked why a line was blind before it had played three windows. That is fixed too.

**Not shown:** that the first 108 were the score's. Nothing ran at full size.

## The audit's excuses

| excuse | before | now |
| --- | --- | --- |
| `failed-owners` | Each owner failed at some time in the last 10 s. | All were gone at once, and the set waited: 2.75 s, or 1.5 s with four fifths of the reports. |
| `failover` | A fault began or ended in the last 10 s, or an outage in the last 15. | One did between 3 s before the close and the set. |

`chaos --seed 6104000 --clusters 1 --duration 5m` passed with them, and needed `failover` in none of 616 windows. `scenarios` was not run.
The first form of `failed-owners` asked for the whole 2.75 s, and one simulated set went on at 1.5 s with four reports of five. That is the design, since the fifth could be a liar's.

## The simulated runs

They drew half-deaf, half-mute and slow aggregators. Others were changing the product meanwhile, so each row has another build.

| seeds from | hours | broken | cause |
| --- | --- | --- | --- |
| 6102000 | 2.8 | None | |
| 6103000 | 6.5 | 6103002, `not-hidden` | The audit's JSON reporter repeated reports that got 422. Each costs a connection, so it soon had none for live ones. A run of that seed showed this, though not the broken rule. It now sends such a report once. |
| | | 6103005, `not-deferred` | [A slow leader's late list](a-leader-is-judged-by-its-sets.md#what-it-costs) |
| | | 6103009, `not-blinded` | A set named the weak lines that a held-up report could add. [It no longer does](late-lists-tested.md). |
| 6105000, `--with none` | 13.0 | 6105018, `not-deferred` | A slow leader's late list |
| | | 6105018, `not-blinded` | **Open.** The leader dropped incoming writes of over 300 bytes, and heard nothing from two of a committee's owners. Its set left that committee undecided at 325 ms, and the late list had its faults 15 ms later. A second run of the seed passed. |
| 6106000 | 15.2 | 6106006, `not-blinded` | The first form of `failed-owners` |
| | | 6106010, `explained` | The checker's: a restore may end an addendum that waited for a dark region. |
| 6107000 | 4.4 | None | |

No run lost or hid a clear fault.
