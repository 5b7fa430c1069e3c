# Low stated limits, on real collectors

[Checks within a stated limit](checks-within-a-stated-limit.md) had met such limits only in simulated time. This trial gave it real ones, beside the build before it, 162cce8b.
The change stays. It had one regression that is fixed here, and some that are listed below. An older bug turned up too.

## The trial

Real collectors pinged 504 lines in a network namespace. nftables gave each line a limit, 5 saved answers and 0.3% loss. One collector was killed and restarted.
Each cell is before and after, from one run with 21 honest collectors. Times are mean seconds to the alert, of 6 to 8 lines.

| stated | most pings a second, over 30 s | dead line | lines of a dead port | 30% loss | down for 15 s in 30 |
| --- | --- | --- | --- | --- | --- |
| 12.5 | 55, 11.6 | 26, 26 | 27, 27 | 76, 112 | 47, 122 |
| 20 | 117, 16 | 19, 19 | 19, 19 | 69, 89 | 19, 19 |
| 25 | 216, 22 | 18, 18 | 15, 14 | 164, 83 | 19, 19 |
| 50 | 106, 28 | 21, 19 | 18, 18 | 65, 75 | 17, 17 |
| 100 | 97, 38 | 19, 19 | 16, 16 | 59, 68 | 19, 19 |

Runs with ten hiders, and with three collectors, also found dead lines and ports as soon as before, to within a second. No line that had been dead for 30 s read healthy, and no line that never had a fault alerted.
Beside hiders at 12.5, 30% loss took 297 s and not 167, and 80% took 281 and not 101. At 25, 30% loss took 176 s, where five lines of six had been missed.

## An alert outlasted a dead line's repair

A volley that stops early passes only once its lost pings are judged. That is after the probe that found the repair, so the member tipped nobody. It happened at any stated limit, on a modem that saves fewer answers than a volley's first round.
The member now tips if its volley has enough answers. In simulation, the median alert ends 1 s after the repair again, and not 9 s.

A committee that its limit slows, which is under about 24 with 21 members, still takes 9 or 10 s. Tipping there too made the slowest tenth take 41 s and not 13, at a limit of 16.

## Volleys kept a repaired line alerting

Under a low limit each volley empties the modem, and other members lose probes to it. That loss, about 9% at 12.5, called for the next volleys. So a line that once had partial loss never recovered, though its limit was right and nobody lied.
The earlier build did that too. Now a pass stands ten minutes longer, while a cramped line loses under 20%.

These are alerts on ten simulated lines in the 20 minutes after 30% loss, of 1,200 verdicts (the unused seed 668001):

| stated | the modem answers, and saves | 162cce8b | now | beside ten framers: 162cce8b | now |
| --- | --- | --- | --- | --- | --- |
| 12.5 | 12.5, 5 | 303 | 0 | 1,108 | 616 |
| 12.5 | 12.5, 10 | 2 | 0 | 223 | 327 |
| 16 | 16, 5 | 915 | 0 | 1,185 | 20 |
| 20 | 20, 5 | 861 | 0 | 1,181 | 19 |
| 25 | 25, 5 | 0 | 0 | 601 | 32 |
| 12.5 | 5, 20 | 0 | 125 | 617 | 1,130 |
| 25 | 10, 5 | 0 | 15 | 0 | 142 |
| 25 | 15, 5 | 0 | 85 | 62 | 264 |

Real collectors agreed. In the eight minutes after their repairs, lines alerted 568 times with 162cce8b, 212 times before this fix, and once with it.

The last three rows are a price of small volleys, and were about as bad before this fix. They and the framers at 12.5 are [known issues](../docs/known-issues.md#modems-that-limit-pings).
With limits stated too high and no real loss, the fix left false alerts at 421, and took them from 5,911 to 6,106 beside framers.
Its test's seed leaves one stray alert in 1,800 verdicts, where there were 926, and up to a quarter of them blind. The test's bounds were set after seeing that.

| option | why it lost |
| --- | --- |
| Every pass on a cramped line stands for 10 minutes | Under a limit that is too high, alerts after a repair were two to ten times as many. |
| Put off only under 10% or 15% loss | A member's estimate is rough, so more volleys came, and lines stayed blind for longer. |

## Other prices

A line that has 15% to 30% loss, and then dies, alerts 1 to 6 s later on average, since members that pay for volleys go slowly. Letting a tip end that gained nothing.
Loss of 15% reads healthy for longer: it alerts after about 270 s and not 150 at a limit of 12.5, and 200 s and not 120 at 20. At a limit of 100 it takes 185 s in both builds, so the earlier speed probably came from the volleys' own loss.
Beside hiders at 12.5, the slowest of 80 dead lines took 45 s and not 30, at the same mean.

With no stated limit, 10% loss on a port of 12 lines is found about 20 s later: 131 to 152 s on average, and not 113 to 130 (20 seeds). Real runs took 160 to 200 s, and not 100 to 130.
With a stated 50 or 100, and beside hiders, one real run was slow and missed a port. Two more, and ten seeds, were no slower than before.

Those two runs shared three cores with five other clusters, and their faults began a minute after the start. Dead lines with a stated 50 took 27 to 29 s, and not 21 to 22.
Those with no stated limit were blind for up to 150 s, where the slowest dead lines and ports of 162cce8b took 24 and 110 s. None read healthy after 30 s.
The cause is not known. Simulation shows no such difference. In a short run on idle cores, with two minutes to warm up, two dead lines of 36 alerted a window later, and so did part of one port.
