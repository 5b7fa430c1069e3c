# A test of the fixes for baselines

A tester who had not written them tried [the waits for a day](blind-until-time-tells.md), and the fixes for moves, labels and undone configs.

**What ran.** About 200 stories of up to 40 days went through `quorvet detect`, most of them also through 0.5.0 and the build before the fixes.
Real clusters of one aggregator and three collectors went through about 20 sequences of configs, moves, crashes, lost disks and upgrades from 0.5.0.
The fix for shared addresses was only read.

**What held.** Large steps, quick decays, random walks and 1% loss are judged as before. Five daily cycles, each begun at eight hours of the day, raise no alert in five days.
Faults outlast an upgrade and a move, and end with their repair, also under a new `ifIndex`. A tightened delay raises no alert after a distant move.

**What broke.** The first four came from the waits.

- [A decay waited after steady days](bugs/decay-waits-after-steady-days.md).
- [`accept_after` took a fault that had never alerted](bugs/accept-after-takes-untold-fault.md).
- [An alert turned blind](bugs/alert-turns-blind-while-fault-lasts.md).
- [So did a partial repair of traffic](bugs/partial-repair-of-traffic-is-blind.md).
- [An anchor undid `accept_after`](bugs/accept-after-undone-by-anchor.md).
- [A tolerated flood outlived the undo](bugs/tolerated-flood-outlives-undo.md).

**Costs that stay.**

- On a gauge's first day at a collector, a slow decay still waits. A delay that quadruples in 12 hours then alerts eight hours later than in 0.5.0.
- A gauge that alone moves by over half its level for a day now alerts, such as a cabinet that warms from 12 to 21 degrees. A decay gives the same samples.
- A delay of twenty times the usual alerts one poll later.
- Errors at 2.8 times their old rate leave their lines blind in about 8% of windows.
- An unpacked series took 1,408 bytes in 0.5.0, 1,568 before the fixes and 1,640 after. For a day after a change of config, it also keeps up to four noted levels of 376 bytes, against one of 232.

**The changed tests.** None asserts less than the known issue that it replaces, but some of those asked only for "not healthy" or "no alert".

| test | verdict |
| --- | --- |
| A small step at slow polls | It is blind for a day, even after days with no cycle. That is now `TestKnownIssueASlightStepAtSlowPollsIsOnlyBlindForADay`. |
| A delay that trebles every day, and a quick cycle | They are blind at their height on every day, the delay for ten hours. That is now `TestKnownIssueADelayThatTreblesEveryDayIsBlindAtItsHeight`. |
| An erratic metric's rise, and the decay of a gauge that once swung | They now demand the alert. |
| Fourfold errors, a doubled delay in a move, a fall under other labels | Blind is right. The first is at the edge of the tolerance. Another place or interface could explain the others. |
| The two new limits of successors | Each has two worlds with the same input. That of the unreachable line rests on the promise that a dead line alerts. |
| The rest | As strict, or stricter. |
