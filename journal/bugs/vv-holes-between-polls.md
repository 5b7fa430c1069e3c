# Faults at the edges of a line's time down

**Found by** a tester of [the new rules for lines that are off](../off-needs-proof.md). Those rules had brought in all but the last.

| case | how it showed | cause | fix |
| --- | --- | --- | --- |
| vv-stale-off-anchor-hides-dead-line | A line hung up, came back, and died as a move began. Its next collectors called it off. | They asked whether it had a fault only as they took its anchors. | A handed cause ends whenever the cluster has the line as faulty. |
| vv-move-makes-upstream-fault-off | A line with dead pings read off after a move through a relay. | A relay tells of a poll that it no longer has by a sample with no value. That was heard as a cause of 0, so the next poll was a change. | It is ignored. The first guess, a change in a real backlog, was a second bug: that now counts only if the line has not answered since. The line is blind at its new collectors. |
| vv-upgrade-pages-power-cut-without-run-status | Off lines with only pings and a last-down cause alerted after an upgrade. | The old file does not say when the cause changed, and it was taken for unchanged. | Such a line is blind, as at a first start. |
| vv-power-cycle-ends-dead-lines-ticket | A dead line read healthy after its modem was switched off and on. | The hole took back its lost pings, and the next were tested afresh. | A hole is a gap like any other. A probe that has failed ever since leaves its line blind until it alerts. |
| vv-short-huawei-power-cut-pages | A cut of one poll paged as the power came back. | An answered ping ended the wait for the cause, while the run status still stood on its last poll. | The wait lasts until that next poll, and at most one and a half. |
| vv-dark-light-pages-before-state-poll | A power cut paged on a light of 0. | Only the series knew that its 0 was no reading. | The downtime asks the series. Any fall of light also awaits one poll of a slower state. |
| vv-worded-state-is-not-awaited, with `--traffic` | A power cut paged on its traffic. | Nothing awaited the state. | The same wait. |

**Tests.** `detect/down_between_polls_test.go`, `TestAnUpgradeInAPowerCutAlertsNoLineThatHasOnlyPingsAndALastCause`, and the last part of `TestALineThatHasHungUpStaysOffThroughAMove`.

**Cost.** A sudden, real fall of light or traffic gets its ticket up to one poll of the state later, where that state gives causes and is polled less often. Its alert is no later.

**Left,** each with a `TestKnownIssue`:

- vv-worded-state-is-not-awaited. To await every state that comes as words would delay each real cut on equipment that never gives a cause.
- vv-young-flag-learnt-beside-one-neighbour, which is older than these rules.
- vv-move-in-repeated-power-cut-blinds, which is older too. An unchanged cause is believed a poll late, so the line has alerted. With that as an active fault, a new collector waits for it to be calm: 33 windows in the test, against 1 without.

`BenchmarkFibre/poll=10s/off=false` took 11.7, 28.4 and 15.0 ms before, and 17.0, 16.1 and 8.1 ms after, run alternately. The machine was too busy to show a difference.
