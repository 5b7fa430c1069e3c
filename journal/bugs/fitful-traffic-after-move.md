# Traffic that often stands still alerted, or was blind, after a move

Found by the tester of the series, on real processes. The release 4fb5333 had no reserves, and was right. The last row was shown only in a unit test.

**How it showed.** With no fault and no config, collectors were replaced or lost their disks.

| the traffic counter | afterwards |
| --- | --- |
| Is refreshed at every second or third poll | Blind in that share of the windows, for good. With many such lines the change stalled. |
| Moves in three polls of ten | A tenth of the lines alerted, and paged. |
| Has a keepalive, and rare sessions | Sessions alerted. |

**Cause.** The level that such a series learns depends on its first samples: one counter of 100,000 bytes a second had 6. Its own collector copes, by the share of zeros and by what it has seen of such rises.
A successor has neither. It took each leap for a fault that comes and goes, adopted the reserve, and learnt nothing more. A hand-over of a blind or faulty line did the like.

**Fix.** Such a level is not passed on, unless it is alerting. The reserve only names the metric, and a successor learns it afresh.
A counter with a known beat stays in the reserve, but is compared only by its beat. So one that stops unseen alerts, which not all did before.

**Test.** `fitful_test.go` in `collector`.

**What failed on the way.** Passing on the share of zeros, in a new field, cured the cached counters. Households still alerted after a hand-over: 1,833 times in 12,000 line-windows.

The first fix also took any sparse metric of unknown direction for traffic. The tester of the fixes showed that faults of such counts, like `collisions`, were then learnt after lost disks.
Now only a name makes traffic (`TestASparseCountOfAnUnknownNameIsHandedOver`), and idle traffic under another name is a known issue.

**Cost.** A change of such traffic that begins while nobody knows the line is learnt, unless it is the stop of a cached counter. Its own collector tests no fall of it either, from three zeros in ten.
