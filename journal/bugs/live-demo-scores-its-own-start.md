# The demo with live metrics scored its own start

**Found by** a run on a busy machine: `TestEndToEnd` had a mean FDP of 7.2% over five windows of 250 ms. With eight copies on five busy cores, 6 of 40 runs failed. Most false alerts were in the first window that was scored.

**Cause.** Warming a simulated collector takes a few windows, so its first live samples are late. A collector repeats a fault that it has found in late samples, for six times their lateness, which is counted in steps of 250 ms. That is at least six of these windows. Two of five members lie, so one that repeats a repaired fault makes it alert. These are the repeats behind `TestKnownIssueBriefTroublesOfTwoLateMembersAddUp`, and that issue is still open. A trace showed one collector calling 43 repaired lines faulty for five or six windows. With the repeats switched off, on cores that were badly starved, such long runs were gone.

My wrong guess was the gap in the first samples. In 150 random replays with such gaps, no line of a lone detector outlasted its repair.

**Fix.** A fleet with a live feed is ready only once each collector has kept time for 2 s. The test's bounds, seed and windows are as before. A second reader accepted this.

Starved, the test also fails by losing clear faults, since its poller drops the samples that it is too late for. CI ran it at a low priority in the queue that fills every core. It now has the tag `integration`, which puts it among the tests in real time.

**Test.** Side by side, 24 runs of each, six at a time on five busy cores:

| | false alerts in the first window | in any | failed |
| --- | --- | --- | --- |
| Before | 5 | 9 | 2, by their FDP |
| After | 0 | 0 | 1, with 98.2% of the clear faults |

Eight at a time, on a busier machine, 11 of 40 still failed, all by lost faults and one by its FDP too. So this test still needs processor time. Its faults also [follow the clock](../spikes-after-a-repair.md).

**Cost.** A demo with `--live` starts 2 s or one window later.
