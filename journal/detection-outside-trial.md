# What stories from outside found

**Problem.** The lab's 44 noises were written beside the test, and it passed nearly all. Two sets of stories written without sight of it, now `audit/trial`, showed
lasting wrong answers that none of those noises had: all had one kind, one name, no faults in their history, and mostly ten samples a window.

| `audit/trial --seed 9` | 9e89247 | after |
| --- | --- | --- |
| Stories with too many small p-values, of 86 | 40 | 21 |
| Lines still alerting after recovery, of 57,542 | 547 | 5 |
| Fault windows at 1e-12: ten samples a window | 91% | 94% |
| one | 78% | 87% |
| fewer | 55% | 73% |
| First windows at 1e-12, two samples | 63% | 54% |

The last row is the price of no longer calling two lost pings, or a pool's first errors, a one in 1e29 event. The seed is new but the stories are not.

| what went wrong | cause | cure |
| --- | --- | --- |
| A sync rate that steps by 0.4% alarmed on half its lines | Its noise was a third of the *smallest* step | The usual step |
| A dead line at one sample a window never alerted among stray lost pings | The tail of episodes' lengths was a power law fitted to a prior, and each fault that it missed made it heavier | A chance of going on, from the longest eight |
| Outages of a poll or two hid all later ones | A sparse pool learnt every brief episode | Drastic blips are counted apart |
| Recovered lines alarmed for good | The first window after a fault became the baseline, spike or not | It must land near the old level, and the way back stays open |
| 80% of pings lost, or a count of 1 that stays, gave p near 1 | The best samples decide, and one event scored 3 | Flags are tested as errors are, and a run may skip two windows |
| A dead cached counter, a fast-wrapping one, a rising attenuation | Each was taken for the wrong kind | Rules for each |
| A power near 0 dBmV alarmed | Zero counted extra | Not in a metric that runs below zero |

**What failed on the way.**

- With the new lengths, RIPE's traces spent 6% of their time in alarm, where they had spent none: real routes do shift and stay. A pool now counts episodes of under a third of the level
  that reach eight windows, without waiting for their end.
- That count made a committee's collectors disagree. One that had seen no such episode gave a lasting fade 1e-25, and one that had seen one gave 1e-5. On the fleet that held seven windows
  to the cutoff. With histories a window apart, that happened in 58 line-windows of 40 committees. In 120 committees the earlier test had 6, and a small presumed count leaves 1.
  It cost the demo's faint faults: 9% to 4%, and 57% to 45% with a tolerance of 0. I took that, since a wait holds up every line's alert.
- I learnt how often a high window follows another, for `queue`. It changed nothing, since episodes are taught as a steady fall. Judging an episode by the least that it kept to did.
- Treating any lasting count of 1 as a fault took `idle-by-night` from 18,000 false windows to 65,000 (seed 7). It now needs a metric whose rises are bad, and gives 5,400.
- Blips first took in the ordinary events of a pool's first windows, and first-window alerts on error storms fell from 549 of 550 to 35.
- A check of upgrades found that `alarm` anywhere in a name made `low_alarm_margin` deaf to falls, and that a bursty counter could be taken for cached at any age, and blinded.
- A rounding error in a new baseline made a counter look signed. A sample must now be below zero too.

**Left.** A gauge that has only risen cannot be told from a counter, nor on-and-off traffic from a fault. `rtt-two-routes` needs a `tolerance`. A first sentinel alerts once in each pool.
